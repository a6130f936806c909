# Coding pieces, and when not to

2027-01-05

## The problem

Five sites that pool a release over thin links wait for raw bytes, although only the exponents of BF16 weights carry less
than their eight bits. With origin links of 4 MB/s and links of 1 MB/s between sites, 320 MB took 44 s. Raw pieces allow
40 s, and pieces at two thirds of their size 32 s.

All runs were on a 32-core machine that was busy with other work, and the weights are synthetic unless said otherwise.

## The choice

The unit is the data frame, not the piece. Frames already had offsets and could be resumed, so a coded frame simply stands
for one, and nothing above the link changes: hashes, progress and `sent` count decoded bytes. Nothing coded is stored or
relayed, which costs one coding for each hop and saves a cache.

The encoder is not told the data type. It tries widths of 1, 2 and 4 at each alignment on a 2 KiB sample, and gives each
byte of the values its own Huffman table. So it works on any format, and on a piece whose header has not arrived.

| Weights | BF16 | F16 | F32 |
|---|---|---|---|
| Synthetic | 0.668 | | 0.831 |
| ESRGAN, 7.2 million, real | 0.652 | 0.832 | 0.826 |
| PP-OCRv4 recognition, 2.7 million, real | 0.682 | 0.856 | 0.841 |
| PP-OCRv4 detection, 1.2 million, real | 0.692 | 0.873 | 0.845 |

The real ones are float32, rounded for the other columns, and none is a language model. On the busy machine one core coded
BF16 at 0.67 GB/s and decoded it at 1.0.

Random bytes are turned down by the same sample in 1.1 µs a frame, where a frame costs its sender about 280 µs. For 1 GiB
between two daemons, in seven runs each before and after, the sender's median CPU was 1,161 and 1,145 ms, and the median wait
3.25 and 3.29 s. Single runs took up to 3.9 s before and 7.1 s after, as other work came and went.

## When to send raw

| Rule | 256 MiB of BF16 over loopback |
|---|---|
| Never code | 0.63 to 0.79 s |
| Code if a write takes longer than coding | 0.96 s |
| Code if the time saved on the link exceeds the time spent at both ends | 0.66 s |

The second looked right, since the kernel sends one frame while the next is coded. But a write also waits for a receiver
that is short of CPU, and decoding made that receiver slower, which looked like a slower link and led to more coding.

No measurement at the sender can see `--wan-rate`, because the coordinator enforces it by granting fewer leases and writes
never wait. So the receiver states it, and under such a ceiling the sender codes whenever it can keep up.

## The coordinator

Coding alone would have gained nothing under `--wan-rate`, which counted raw bytes. Each return now says what it saved. A lease
is charged at the ratio that its release has lately had, and the charge is put right when it returns. The link's measured rate
is in real bytes too, since one in decoded bytes would be a hundred times too high for the release after a delta.

A forecast of 0.01 that meets changed tensors let a link carry 1.27 times its rate over 20 s in a test. So the leases on a link may now
take no more than four seconds of its rate, should none of them shrink.

## The last second

Coding brought the five sites from 44 s to between 34.5 and 35.3, against 32 in theory. About a second goes on the start, when there is
nothing to import. The rest was stragglers: a connection that lost packets took two seconds over a piece, while the origin link idled.

| Change | Worst wait in each run, seconds |
|---|---|
| None | 34.5, 35.2, 34.9, 35.3, 35.0 |
| Grant no import that would end after the origin's last lease | 35.1, 35.0 |
| Race the origin only from a link that has nothing else to bring | 34.6, 34.8, 36.1 |
| The origin races every import that is left | 34.7, 35.0 |
| The origin races overdue imports, and members keep to one supplier | 34.6, 34.7, 34.8, 35.2 |
| That, and the third row | 34.4, 34.5, 34.6, 34.6, 36.3 |

I kept the last, which costs about 0.008 of the file in origin bytes. In its run of 36.3 s one machine went on waiting for its own stalled
import, although its neighbours had the piece from the origin. Such a request is now cancelled, and two more runs took 34.4 and 34.5 s.
