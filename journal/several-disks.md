# Several disks: a design that is not built

A store lives on one filesystem, so a machine with eight drives uses one. This is a sketch from the work on the data path. Nothing of it is built or measured, and it has not been checked against packs.

**An index and volumes.** Split the store in two. The index has the records, claims, protection, quota, secret and lock, and lives in `--data` alone. A volume has a content folder, with its own
temporary files, reservations, readers, syncs and health. A key's data, ledger, spare and audience stay on one volume. Every rename and link is then within one filesystem, and today's order of writes survives a crash as it does now.

**Recognising a volume.** Each has a file with the machine's ID and a random ID of its own, and `--data` lists them. A listed volume without that file is missing, and is never made again on an empty mount point.
Another machine's volume is refused.

**Finding a key.** Its place is not saved, since the inventory lists each volume. If a disk comes back and a key is on two, the sealed or fuller copy stays, and the other goes only after a check.
An `rm` while a disk is away leaves only cache there.

**Placing a key.** Place it when room is reserved, so that room is exact for each volume. Prefer the volume of a twin or a kept copy, then the one with room and the fewest unwritten bytes.
Prefer the destination's filesystem only if the whole delivery fits. Eviction frees room on the chosen volume. Imports and drafts choose before the key is known, and twins on different volumes are not linked.
A pack is placed as one file. The order of downloads must keep at least one shard going for each volume.

**Holds are the hard part; decide them first.** A hold is a folder of hard links, which need one filesystem. A folder on each volume, joined by symbolic links, breaks the bind mounts of pods.
The alternative is a bind mount for each file. Deliveries need a handoff folder on each volume, and choose between a link and a copy file by file.

**A failing disk.** Repeated I/O errors, or a failed probe, take a volume out. Its files are closed and reported gone. The records of kept copies stay in `--data`, so that keeping fetches them again elsewhere.
Readers and syncs belong to a volume, so that a hung disk stalls no other. Readiness needs only `--data`.
