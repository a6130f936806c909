# Sealed frames in place of TLS records

8 January 2027

`crypto/tls` cuts data into records of 16 KiB and copies each. It also keeps its largest buffers for as long as the connection lives, and a
coordinator may have 10,000. We had [turned down](frames-or-http.md) a layer of our own once, on CPU alone.

A link still begins with TLS, and the hellos pass through it, so other versions are recognised. After that each frame is sealed whole with Go's
AES-GCM, under keys exported from the handshake. The sender encrypts out of the buffer that it read, and the receiver decrypts into the one that is hashed and written.

`BenchmarkLinks`, with 24 links on eight cores of a busy Zen 5, in CPU seconds a GiB for both ends. The cipher's share shows the rest more steadily.

| | CPU | Of which AES-GCM |
|---|---|---|
| TLS, 256 KiB frames (f62abb97) | 1.28, 1.22, 1.18 | 48% |
| Sealed, 64 KiB | 1.32, 1.19, 1.23 | 50% |
| **Sealed, 256 KiB** | 1.10, 1.09, 1.15 | 57% |
| Sealed, 1 MiB | 1.09, 1.04, 1.08 | 59% |

| One end of an idle link, heap and stack | TLS | Sealed |
|---|---|---|
| New | 11.9 kB | 9.6 kB |
| After one message of 40 kB each way | 56.7 kB | 10.9 kB |

| A message's round trip beside bulk data at 100 Mbit/s, median and worst of 60 | TLS | Sealed |
|---|---|---|
| One link | 24 and 33 ms | 15 and 27 ms |
| Six links | 34 and 200 ms | 28 and 69 ms |

A tenth of a link's CPU would not have paid for the layer. With the memory, which is 460 MB at 10,000 links, it does. The layer is 150 lines, and replaced 70 that batched TLS's records.

Frames stay at 256 KiB. A MiB would save about 1% of a pull's CPU, for four times the buffer and four times a message's wait.

The cipher is now the largest cost at both ends, at 0.3 each. Go's does not use VAES, with which a prototype took 0.13. We do not want to own a cipher.

## Around it

These were switches in 403fb9e3, on an idle Zen 3. They are the receiver's CPU seconds a GiB.

| | |
|---|---|
| **Frames are decrypted into one chunk** | 2.80 to 2.96 |
| Each frame is passed on, and the store copies them together | 3.05 to 3.07 |
| A piece is committed beside the reader (e503d9e1) | 2.98 to 3.06 |

Sealing a message in the buffer where it was encoded saved a copy, but assumed one frame for each message. The test of a later release caught that.
