# `db migrate` ran subdirectories out of order

**Found by** an independent model tester of the data tools.

**Symptom.** `0002-2fa-bonus` ran after `0003-cents`, and Diesel's `2025-09-01-120000-0000_bonus` after `2025-09-02-120000_cents`. The exit code was 0.

**Cause.** One integer, the leading digits without hyphens, was both a migration's identity and its order.

**Fix.** The order now has a key of its own: the name's leading numbers, with a time split into date and time of day. Equal keys are refused.
The recorded integer is unchanged. So no database gets a file twice, also if the commands of two releases alternate, and no table needs a conversion.

**Cost.** `0002-2fa` still collides with a later `0022-name`. That is refused, as before, and the message names the number.

**Twins.** Prisma names of 8 and 14 digits were out of order too, and Drizzle's journal was compared as a set. Its order is now checked. A directory without
subdirectories keeps the numeric order of its files.

**Tests.** `subdirectories_run_in_order_and_keep_their_recorded_versions`, and the seeded `times_keep_their_order_in_every_format`.

**A regression, found by a second tester.** The first version took any eight or more digits for a time, so `2024010112_a` ran before `202401019_b`, and `20240102-2024-bonus` at 20:24.
Now only a date of this century, alone or with a whole time, is one. If the order of two times agrees neither with their versions nor with their texts, or that of a time and
another number not with their versions, they are refused while a database lacks one. The test has these cases, which failed before.

**A third tester** found that `24-01-02-120000` still preceded `240101120000`, which is now refused, and that Unix times beside dates were refused for good. A time is now one number of 14 digits, which
is comparable with others. The message names a way out that needs no new version: flat files, which run in the order of their versions.

**A fourth tester** found that a date with a counter, `2024010112`, then preceded every time. It now counts as that date, followed by its counter.

**Two more testers** found that `20240101_120000`, `2024010112` and `2024-01-01-12-30` ran before a full time of that morning, that `2024-01-01T120000` ran before every time, and that
`2012311200` beside `2101011200` was refused. Two names with dates must now also agree with the order of their digits, and a `T` counts as a hyphen. Distinct numbers of one width are ordered without any guess.
The next tester found that this refused `20250903_a` before a time of that day, and months without a leading zero. Only digits are compared now, after the date is padded.
Another found `205_a` before a time, and `2024-9-30` before `2024-10-1`, refused. Both run now. `20240101_2024_tax` beside `20240101-1_b` stays refused, since its 2024 may be a time.

## Guessing removed

`2024-9-1-9-46_a` still ran after `20240901_1243_b`. Each correction above had added a guess at a time, so the guesses are gone: two names of one day are ordered only if both
have seconds, or the same widths of all their numbers. A Unix time beside a date is refused too, since `1800000000` would precede 2024. All pairs are checked, not only neighbours.
Refusing every directory with two patterns would be simpler, but Prisma's `0_init` and Diesel's two formats are common. The seeded test now has nine formats, and requires the right order or a refusal.
