# More copies than there is room for

4 January 2027

A thousand copies of 2 GB fit neither the test machine's memory nor its disk. The lab therefore puts
the nodes on one XFS volume and shares equal blocks from outside, with `FIDEDUPERANGE`. The kernel
compares the bytes, so the lab cannot hide a wrong block, and the nodes run unchanged.

With 1,000 nodes writing 1 GiB/s in all, 12 workers filled a volume of 20 GiB in half a minute. We
guessed that they were too few, and 128 filled it as fast. Their stacks showed the kernel reading
each block back a page at a time, with both files locked. Flushing and reading ahead before the call
let 32 workers hold a 32 MiB file in under 6 GiB of the volume, in the samples we took.

The 2 GB file still filled it. Its pieces are 4 MiB and several are fetched at once, so nothing is
written for half a minute and then gigabytes arrive together. Freezing all nodes while the volume is
over half full did not save that run, nor did freezing at a quarter save one of 500 MB at the same rate. We blamed other load on the
machine, wrongly: an idle machine with a volume of 64 GiB failed too, at 2,200 KiB/s. What worked was
500 MB at 400 KiB/s, which took 24 minutes with the hashing. The 2 GB run is still owed.

A 140 GB file first failed for a better reason: Kettle refuses a release that its disk has no room
for. The volume now claims twice the largest release, and gives freed blocks back. With content that
repeats, 280 GB of copies took about 3 GiB.
