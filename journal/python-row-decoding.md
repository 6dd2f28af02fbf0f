# Decoding rows in pure Python

## Problem

100,000 rows of four columns took 571 ms through the first driver, and 311 ms through `libsql`, which decodes in Rust. Hrana wraps each
value in an object, so `json.loads` built 500,000 dictionaries, and a Python loop took them apart.

## Options

CPU time of the decoding alone, in chunks of 400 rows, with Python 3.11 on a busy machine:

| Option | Milliseconds |
|---|---|
| `json.loads` of each chunk, then a loop | 275-308 |
| A chain of `bytes.replace`, which leaves an array for each row | 161-191 |
| The same with one flat array, and `zip` | 129-134 |
| **One `re.split` at the text between values, then one flat array** | 106-127 |
| A pattern for a whole row, written for its types | 92-99 |
| A compiled JSON library, or a compact format of the server | Not built |

The row pattern gains about a tenth more, but fails on every row with other types, such as a NULL. So the driver splits. The pattern cannot match inside a
string, and any value in an unknown form makes the chunk fall back to the loop.

Blobs were first rewritten with `re.sub`, which expands its template in Python: 100,000 small blobs took 200 ms against `libsql`'s 148. With a second split
they take 127 against 150. A single blob of 10 MB still takes about twice `libsql`'s time. A compact format is the next step if rows must be much faster.

## One query

A query by primary key cost 0.30-0.47 ms more than `http.client` without parsing, at a load average of 14 to 42. `urllib3` sent headers and body in two writes,
and the driver now joins them. Afterwards the difference was 0.29-0.34 ms at a load of 30, and 0.43-0.53 ms at 90, so that gain is within the noise. In a profile, most of
the rest is `urllib3` and the standard library's parser of headers.
