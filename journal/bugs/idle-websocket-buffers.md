# Idle WebSockets held the request buffers

**Found by** an independent model tester of the clients.

**How it showed.** 800 idle `@libsql/client` sockets had each stored 100 short SQL texts. Another database's request of 3 MB then waited 10 s,
and got 429.

**Cause.** A stored text kept the reservation of its whole message, with 4 KiB of overhead, in the budget of requests. So 1 KB of SQL held 400 KiB.

**Fix.** A text is copied, and charged at its length plus 256 bytes, to a separate budget with the same tiers at half the size. Long texts would
otherwise have had the same effect with a few more clients.

**Twins.** An idle stream held 4 KiB of the request budget, and moved too. An open cursor is an unread response, and stays.

**Test.** `idle_sockets_hold_no_request_buffers`.

**Cost.** One more pool of up to 288 MiB, which obeys the memory pressure like the first. A socket that finds it full is closed with 1013, as it was before.
