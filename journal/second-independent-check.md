# What an independent check of publishing and shared machines found

Each fault was reproduced on real processes. These are the choices that were not obvious.

- **A wiped seed took a published name to the hub.** It asked a site of one for the namespaces, and kept the answer. A node now
  settles them only once its site has a majority and the size of `--bootstrap-expect`. The registrar's own count of answers
  could not decide that: in a site of two with one node down it never has a majority, and every pull would wait.
- **Publish bound a mix of two states**, because a write through a mapping need not move a file's times. It now always compares
  the bytes. That reads the folder twice, and is less code.
- **An open handle on a deleted delivery could write to a kept file.** The record of who was given the inode cannot show that,
  since the next delivery replaces it. A read lease can: the kernel refuses one while there is a writer.
- **Another user's repository served wrong bytes**, and a pull of 3 s took 15 s and 4.0 copies. The audit asked the same
  repository again, and then read each wrong piece twice. It now asks another caller's first, and reads a run of wrong pieces
  once: 6 s and 2.0 copies. When the two users are on different machines it is still 16 s and 4.1 copies.
- **The test of deltas on a thin link** allowed a step to cross at half its size. A coder slowed by 110 ns a byte gave 0.20 to
  0.57, and so often passed. The real one gave 0.010 to 0.011 in 24 runs, so the limit is now 0.1.

`OpenFolder` and `OpenTrusted` stay apart. One refuses a link by where it leads, before anything is written. The other judges by
who owns the file at the end. And `os.Root` cannot be made from a descriptor, so they cannot share the walk either.
