# Stores that follow the specifications were refused or hung

**Found by** an independent model tester who compared the client with the specifications and with AWS's API model. Nothing here has run on AWS.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `export` hung on a directory bucket behind an endpoint | Only a bucket without an endpoint was spared `start-after` | The bucket's name decides | `directory_bucket_behind_an_endpoint_gets_no_start_after` |
| No node started behind a proxy that sends chunks | A whole object needed `Content-Length` | A last chunk also proves its end | `chunked_object_is_read_only_if_it_is_complete` |
| FIPS and dual-stack hosts of S3 Express were refused | Every explicit host of AWS was | A host that begins with `s3express-` gets the bucket as its first label, and sessions | `bucket_url_follows_from_the_name_the_endpoint_and_the_addressing_style` |
| A distant archive had 250 ms to connect, by the code | S3's eight addresses shared 2 s | A connection tries two of each family, at random | `connection_tries_two_addresses_of_each_family` |
| A start waited 20 s for a silent TLS store, not 5 minutes | A timeout of the handshake counted as a misconfiguration | The classification of connection errors for `repair` has fixed it | `silent_tls_handshake_is_no_misconfiguration`, which was written after that |

[The storm of handshakes](handshakes-overloaded-a-small-store.md) has its own entry.

**Cost.** None.
