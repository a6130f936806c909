# Sending a file as it arrives

8 January 2027

**The problem.** The endpoint fetched a whole file from a peer, sealed it, and only then sent it. On a fast link the two take about as long as each other, so a download
took up to twice a plain server's time.

| Design | Against |
|---|---|
| Send pieces on their claims, and hold back the last byte | A claim rests on whichever repository supplied the piece. A client keeps a wrong part, and resumes after it. |
| Pass the file through by [ranges](ranges-from-holders.md), and fetch it beside that | Twice the bytes, on the link that is the limit. |
| Pass it through, and store what passes | A crowd would take a copy each from the holder, and the store would have a second way in. |
| **Send the stored pieces that match a holder's hashes, and hold back the last byte until the seal** | It helps only while pieces come in order. |

Only the last was built. Each byte has the check that a range has, and the whole still has the hub's digest before the response ends.

It begins only for a file that is coming in order at 400 MB/s or more, which is what a lone machine on a fast link sees. In a crowd the pieces come at random, so a response that began with the first would stall
until the last. A client that has its headers can no longer be told why a fetch failed, or be sent away for a restart. A crowd would also all ask the one holder for its hashes.

An independent test killed the only holder in mid-response. The body was right, but silent for 10.4 s, and Python's client waits for 10. So 2 KiB of what has come are kept back, and
one of those bytes goes out every three seconds while nothing else does.

Seconds on loopback and tmpfs, in alternating runs on eight cores of a machine with a load of over 100. The plain server is Python's, with `sendfile`. Every result was compared with its source.

| | Plain server | Before | Now |
|---|---|---|---|
| 1 MiB, curl | 0.02, 0.02, 0.02 | 0.04, 0.05, 0.04 | 0.04, 0.07, 0.07 |
| 1 MiB, `huggingface_hub` 1.32 | 0.06, 0.01, 0.01 | 0.05, 0.05, 0.06 | 0.04, 0.03, 0.04 |
| 256 MiB, curl | 0.41, 0.48, 0.42 | 0.88, 1.02, 1.20 | 1.16, 0.98, 0.94 |
| Four of 256 MiB, `huggingface_hub` | 2.65, 2.73, 2.60 | 3.15, 3.84, 3.06 | 3.01, 3.42, 2.93 |
| 2 GiB, curl | 3.30, 2.87, 2.19 | 6.71, 4.50, 3.36 | 3.70, 2.56, 3.97 |
| Its first byte | 0.00 | 3.49, 1.86, 1.43 | 0.73, 0.18, 0.31 |
| 2 GiB, `huggingface_hub` | 6.70, 5.48, 5.78 | 7.58, 7.02, 7.24 | 5.95, 4.49, 6.52 |

These are noisy. An earlier round at a like load showed no gain for 2 GiB: curl took 8.25, 3.73 and 4.08 before, and 6.97, 3.97 and 3.49 after, and `huggingface_hub` 8.13, 9.51 and 9.85 against 11.97, 10.11 and 6.77.

A file of 256 MiB on a daemon that has just started gains nothing. Probably it is in before the swarm has measured its link, and turned to filling in order.
