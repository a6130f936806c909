# Descriptors, not paths, on the control socket

2027-01-04

The daemon runs as one user and `kettle pull` as any other. If a pull could say
"put it here", or an add "read this", the daemon would do with its own rights
what the caller could not. Checking the caller's rights by hand would repeat the
kernel's work, and race with every rename.

So no path crosses the socket. A pull receives each sealed file as a read-only
descriptor and links or copies it by itself; an add sends descriptors of its
files. That ruled out HTTP on the socket, the first plan, because `net/http`
cannot carry descriptors. Messages are a length and JSON instead. Only this design
was built: the other fails a requirement, so there was nothing to measure.

Three things were not obvious at first.

- A descriptor does not always prove access. Anyone can open a file with `O_PATH`
  without the right to read it, and the daemon could then link it with its own.
  The server accepts only regular files that are open for reading.
- An open file can be linked only while it still has a name. The server therefore
  keeps the fetch, and with it the node's hold on the last file, until the caller
  hangs up. An earlier file that is removed in the moment before its link is copied
  from the descriptor instead. The caller needs no further round trip to finish.
- A pull must keep its commit across a restart of the daemon, but a listing sent
  back by the caller would let anyone ask for private content by digest. The pull
  resolves the pinned commit again, and chooses files by index in the answer.

A command that finds no daemon may run an embedded node, and a script that starts
`serve` and `pull` together can have the pull win that race. Rather than fail, the
daemon marks the folder as a site's and asks the embedded node to yield. The pull
sees what it would see at any restart, and carries on through the daemon.

Cost, as the median of 60 runs with `GOMAXPROCS=2` on a busy machine, against a
throwaway node without peers: `keygen`, which is little more than process start,
took 5.7 ms of CPU, and `status` 6.5 ms. A pull from a listing of 300 files took
8.9 ms for one file and 13 ms for eight. Against the real node, a pull of
eight files that it held took 7.1 ms, when `keygen` took 4.0. Nothing polls between the last seal and
the exit.
