# The lab measures from outside

2027-01-04

The lab shares one machine with up to two thousand processes that it is timing. Whatever it spends
is taken from them, and whatever it takes on their word it has not measured. These are the choices
that followed.

**Hash late, but know that it is the same file.** The cold 60-node run delivers 30 GiB. Hashing that
took 2.4 s of all 32 cores, in a run whose target leaves 0.4 s above the floor, so it cannot happen
while the clock runs. Hashing afterwards alone would miss a file that was wrong when its pull
exited and was put right later. So the lab notes each file's inode, size and time of modification
when it appears and when its pull exits, and a file whose note no longer matches counts as wrong.
Small runs with faults hash on sight as well.

**Links come from netlink, in namespaces without names.** An earlier trial took 33 s to set up 1,000
namespaces with shaped links. Through netlink, from many threads, it took 3.5 s. A namespace that is
held only by a descriptor vanishes with the lab, so there is nothing to clean up after `kill -9`.

**Calibrate, and with one flow.** The same trial had forty flows capped at 400 Mbit/s carry 305 to
327. With a burst larger than the kernel's offloaded packets, one flow carried 95.6 to 95.7% of the
nominal rate at every rate tried, from 1 to 100 MiB/s: exactly what TCP and Ethernet headers leave
of a 1,514-byte frame. Floors use the one-flow figure. If many flows do worse on such a link, that
is the nodes' problem to solve, and a floor calibrated with many would have hidden it.

**A floor that never flatters.** For overlapping releases I considered charging each pull for all
that its site lacks, or for a fair share of the link. Both can give ratios below one, and the first
hides a small release stuck behind a large one. The floor counts only the pull's own files, as far
as the site lacked them when it asked. The cost is that a busy week cannot reach 1.0, and its
number is for comparing versions.

**Checking the instrument.** Plain HTTP has a known answer. Four nodes gave 4.000 times the bytes
and 4.09 times the floor; a thousand gave 1000.000 times the bytes. libtorrent with one webseed
finished the cold 60-node run at 1.08 times the floor on 15.7 CPU seconds per GiB, and moved 4 GiB
from one node to another in 3.9 s on 7.7 (one run each, on a machine in other use). My first driver
gave libtorrent the hub's `resolve` URL. It made one request and never fetched a byte. I blamed the
redirect and followed it in the driver, which worked for 512 MiB and hung for 6 MiB: the size has to
be whole pieces, or libtorrent wants the URL of a folder. Given the `resolve` folder it hung at both
sizes I tried. It now gets the files from the hub's plain HTTP server, over the same capped link.
