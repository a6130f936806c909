# A base among thousands

2027-01-10. It builds on [Finding the base of a delta](deltas.md).

## The problem

Each rank of a trainer saves its slice of every tensor, under the same names and at the same sizes. A sender compared only the 32 latest files that had a name, and
knew only a file's first 8,192 tensors. With 1% of the weights changed, a step of 128 ranks crossed at 52% of its size, and a file of 15,000 tensors at 30%.

Raising the limits would cost a probe for every tensor, base and link. That is 15,000 × 256 × 40 for one file.

## The choice

1. **Try the same place first.** Training moves no tensor. So a base of about the same size is compared at the same distance from its end, and the whole frame becomes one block.
   That needs no header, which a relay may not have yet. It also works for any format and for tensors of any size, and the header gets a delta too.
2. **Then match by name**, and carry a match on through the tensors that follow it in both files.
3. **Compare all bases once for each file and node.** Later searches probe only past winners and four related bases. If none fits, all are tried again, at up to one probe for each 512 KiB sent.
4. **A link keeps to its winner** for 32 MiB, but checks a sample of every frame. At over four times the probe's distance it searches at once.
   A frozen embedding is the same in every step, and a norm in every rank, so a probe of either picks a base by chance.
5. **Place slices by their offsets.** PyTorch's `HuggingFaceStorageWriter` records where each slice starts, which finds its bytes after a change in the number of ranks.
   I first meant to guess from the lengths, but that works only when one number of ranks divides the other.

| Step, with 1% of the values changed | Share of its size |
|---|---|
| 128 ranks, between two sites of real daemons | 0.007, from 0.52 |
| 70 ranks, with a replicated tensor and an older step that was used later | Under 0.008 |
| 15,000 tensors of 1 KiB | 0.006 |
| The same in other shards, where the header has no base | 0.045 |
| FP8; FP32; 300 tensors of three types | 0.012; 0.004; 0.008 |
| From 12 ranks to 1, 6, 7 or 14 | Under 0.008 |

Files that PyTorch wrote, of 16 million normal weights, between two daemons. One run each. The changes are noise added in FP32:

| Saved as | BF16 values changed | At 40 MiB/s | On loopback |
|---|---|---|---|
| BF16 | 0.3%; 1.5%; 10% | 0.004; 0.018; 0.075 | 0.005; 0.024; 0.111 |
| FP8 | 10% | 0.021 | 0.029 |
| BF16 widened to FP32 | 1.5% | 0.010 | 0.013 |
| FP8, BF16 and F16 together | 1.5% | 0.023 | 0.042 |
| `torch.save`; `.distcp` | 1.5% | 0.013; 0.013 | 0.022; 0.024 |
| FP32, where nearly every value changes | 1.5% | 0.61 | 0.57 |

The limit of 40 MiB/s holds back few of these small deltas, so most frames stay quick. The machine was overloaded, and some FP32 frames went raw.
The training guide said that `torch.save` and `.distcp` files travel whole. The old code gave them deltas too, so that was wrong.

## The base must still be there

With `publish --keep 1`, a follower still received 99% of the raw bytes. A trace of each frame showed deltas for the first dozen frames, and then none: both keepers had removed the retired step.
A keeper now leaves the step before the newest in its cache for 5 s, and for as long as the newest is being downloaded.

## What is left

- A node offers 4,096 bases, which fit in one small message.
- A tensor that is split by columns has no base when the number of ranks changes, since its rows are cut differently.
- The first search by name reads the header of every common base, for up to 200 ms a frame.
