# Every change before the first release

Found by: the checks that the other notes name. This was the changelog of 0.1.0.

The first release. The changes below are from the last build that was in use before it. The protocol has changed, so nodes of
the two builds do not work together: [upgrade every machine at once](../../docs/guides/operations.md#upgrades-and-restarts).
`--xet` is gone: remove it from your settings.

### Fixed: lost data

- Of two publishes on full machines that counted on the same room for their second copies, the loser evicted in vain. If both must evict, it now waits its turn.
  A publish can still evict in vain if something else takes the room on either machine, or if it has many small files: see the [known issues](../../docs/known-issues/README.md).
- `unpublish` removed a keeper's earlier pull of an addition with the same files.
- `--prune` could remove a later revision's files: from a folder if the answer came from memory or the pull was slow, and from a folder or cache in a job that held an older commit.
- An `add` that was refused as private, and a `publish` that found no second machine, could first evict the last copy of an addition.
- `--prune` removed a file that had been pulled singly before a release delivered it too.
- A published release with an empty file did not count as a copy if it had come through the endpoint, so `drain` could exit 0 on the last one.
- `drain` exited 0 on the last sound copy of a published release, if one keeper was lost and the other damaged. It now hands a pulled release over unless two keep it.
- A lost copy was never replaced once three machines had stalled on it.
- An `unpin`, `rm` or other order that is interrupted while the daemon is paused is no longer carried out when it wakes.
- A worker that has begun a login of its own, as under `su -`, keeps its job's folder if `kettle run` and its guard are both killed.
- A release whose keepers were both lost got no new ones if the only machine that had its files was drained, or short of room.
- `unpublish` removed an earlier `add` of the same files.
- `drain` exited 0 on the last copy of a pinned release whose files were also published.
- A release of more than 384 files that could not fit emptied the store before it failed.
- Root, saving over weights that anybody had pulled or added, could destroy a pinned release or change a running job's folder.
- Root, saving over one user's weights, changed those that other users had pulled.
- In a shared folder, one user's pull of private weights made them unreadable to another. It now exits 7.
- A few seconds of read errors, or a file with the wrong owner, could erase the last copy of a release. One failed open hid a file
  until a restart. Such files are now kept and tried again, `status` warns of them, and a read-only disk goes on serving.
- A published release could be lost by saving over a pulled copy or the published folder, or to one bad bit on each keeper.
  `status` now warns as soon as a keeper is missing, and `unpublish` frees a full disk.
- A pinned release could not be pulled after damage to the catalog, an `unpublish` of the same files, or a change of `hub`.
- Repairing a damaged record of pins could cost a pinned release. `unpin` failed on a full disk.
- `pin` exited 0 for a release whose files had been evicted.
- One flipped bit in the file of pins could let a pinned file be evicted. The file now has a checksum.
- `add` exited 0 on a full disk with an identifier that nobody could pull, and could name a mix of two states of a folder.
- A pull by a file's identifier could replace a file whose name another user had chosen. It now replaces nothing.
- A connection that was forwarded to another node could make one copy of a published release count as two.
- `publish` names the `.git` and `.cache` paths that it leaves out. It and `add` refuse a file that is longer than its size says.
- `drain` exited 0 on the only machine with a pinned release. It now exits 2, and names the pins.
- An `unpublish` made during a split could delete both copies of a later `publish` in another site.
- A lost copy of a published release was never replaced while many larger machines refused it. A drain could circle likewise.
- A read error as both keepers started could make a published release unobtainable until a restart.
- `publish` refuses a folder that changes under it. `publish` and `add` follow another user's link only to that user's files.
- A request of `publish` that a fault had delayed could undo a later `unpublish`. So could a crash: `unpublish` now waits
  for the disks of a majority of its site. `publish` could exit 0 for a tag that had been unpublished meanwhile.
- A slow pull, or one from memory, pointed the cache's branch back at an older commit, and `--prune` then deleted the newer one.
- A delayed `rm` or `unpin` for many machines could run after a later `prefetch` or `pin`.
- A damaged, unreadable or older record of a hold could end with a running pod's volume emptied.
- One flipped bit in a hold's record could end the hold. The record now has a checksum, and damage is logged.
- A folder from `kettle path` was removed at the daemon's next start if its record had been deleted.
- After a reboot, a pod's weights could be evicted before its volume was mounted again.
- After `kettle run` was killed, a job's workers ran on while their folder was deleted. `run` also passes on more signals.
- A job's workers lost their folder if `run` and its guard were both killed, or if its lock file was deleted.
- Setting the clock forward ended a `kettle path` hold at once.
- An `add` that could not fit in the quota exited 0, emptied the store and was then evicted. It and `publish` now exit 6.
- `--prune` deleted a file that another repository in the same folder also has.
- A pull of an addition that no machine had any more could evict a last copy, and then wait in vain. It now waits first.
- A `publish` that could not fit on the disk, or on any other machine, emptied the store before it exited 6.
- `gc` deleted a whole file after a passing read error, or if its ledger had decayed.
- A keeper that had lost a file's ledger gave up all its pieces if one was bad.
- `--prune` deleted a file that had also been pulled singly, or into a folder above or below.
- One flipped bit in an addition's listing made its identifier unknown. Such a listing is now saved twice in its file.
- A published single file that had lost both keepers was not recovered from a copy under another name. Its binding now has the name.
- Additions that ran at the same time, and did not fit in the quota together, all exited 0 and evicted each other. The later ones now exit 6.
- A keeper's reboot could leave both copies of a published release in one rack.

### Fixed: wrong answers

- In a job, another spelling of a held name led an offline load to the user's own cache. `path` of a repository's folder ignored the files that were named.
- A pull that starts over, after an unpublish or a squash, removes the files that it had written and the new revision lacks.
- One lost or restored disk could hide a tag, if clean stops had left its machine as the only voter. Part of that is still a known issue.
- An `unpublish` that one of two voters had confirmed alone was undone by the loss of its disk.
- If a cut between sites healed during an `unpublish`, it could exit 0, name no site, and leave the other site's publish of the tag.
- The endpoint went on denying a tag for five seconds after it was published, if it had been asked for just before.
- The coordinator of a site of two that woke after it had been given up answered for names from its old table.
- With a firewall that refused connections between two machines, one could deny a tag for a moment after the other had published it.
- A machine that had stopped last, and whose disk then filled, could later take itself for its whole site.
- `give-up` no longer says that every machine answers when one has just fallen silent.
- A wrong delivery of a URL without a checksum was kept, although the node had fetched the right file since.
- A pin did not answer for a branch or tag by which only other machines had pulled the release, or which its own first pulled later.
- Backups and clones of data folders could hide tags. Copies of the files are now told from their originals.
- A pull or prefetch without a tag says "The latest tag of…" once, at its end. At its start it says "Starting on NAME@TAG".
- `rm`, `pin`, `unpin` and `ls` for many machines name those that have left their sites.
- A release that was pulled by identifier and pinned can be pulled by its commit once the hub refuses it.
- `publish` said that no machine had room while the one with room was restarting.
- An identifier was called unknown once its only machine had been away for 15 minutes.
- `verify` passed a keeper that had lost a release's files. `pin`, `ls` and `verify` denied the identifier of a partial pull.
- Machines with old or empty disks, or in a minority, could give an old tag as the latest, deny a tag, or bind one that was taken.
- An upgrade that took over a minute made two sites of one, which could bind a tag twice. The upgraded machines now wait for the rest.
- `publish` could exit 0 in a minority of its site.
- Machines that were cloned from one data folder could stand in for absent ones, and hide a tag.
- Data folders from before the upgrade, or without `names/votes`, spoke for names without the rest of their roster.
- After a split, the latest tag was that of the side that had published more often. A `sequence` now starts from the time.
- A coordinator that was paused or cut off during a `publish` could bind a tag that was confirmed meanwhile, which then failed for good.
- A pull without a tag exited 3 if its tag was unpublished during the download. It now starts over with the latest that remains.
- Wiped seeds that were cut off could confirm a publish that the rest of their site denied, and denied the rest's names in turn.
- An identifier or a tag could be said not to exist while another site, or a silent member, had not been asked.
- A mistyped `site` could split a site. The daemon now refuses to start with the roster of another.
- A seed with an empty disk could take a published name to the hub before its site had formed.
- Some URLs, and llama.cpp's first request, took a published name to the hub.
- A job under `kettle run` that loaded a name could get a later commit or tag, or a stranger's repository. It now gets what `run` holds.
- A job under `run` whose client starts from the list of branches, as llama.cpp does, got the newest commit and not the one held.
- One file published under two names gave both tags one commit, so the endpoint could answer 404 for a file that it listed.
- After a pause, a node could give an old commit with no note, or private files to a token that had been revoked.
- A short outage of the hub could leave a site delivering an old commit. Memory now stands in only while the hub is failing.
- `--quiet` hid that a listing was remembered. An expired token got a pinned commit of a branch that had moved on.
- A machine that reached the hub could be given a remembered listing because others did not.
- That could also happen when another's route had just come back. Each asker now has its own turn, up to eight. If the hub's API hangs,
  memory answers several askers after 8 s and not 6.
- A node with a different `--hub`, or a wrong clock, could change what other nodes delivered.
- `path` and `run` called a folder verified to which root had added files. They now exit 7.
- `--prune` never removed the leftovers of S3 objects without a SHA-256, and called them modified.
- In a job, one name could mean two commits: for two targets of `run`, or after a `kettle pull` in the job.
- A pull exited 3 for a branch that was squashed twice meanwhile.
- A pull exited 6 on a filesystem that states no size, and counted a file twice that the cache stores once.
- A pull by identifier could exit 8 after a restart of its daemon, although nothing had changed.
- A copy of stored weights to the node's own disk made no room, and could exit 6 or go past `keep-free`.
- On a terminal, `kill -INT` or `-QUIT` of `run` did not reach the job.
- A pull could exit 0 although a file that it had placed was gone or changed, for example by a pull of another commit.
- A pull could exit 0 although its folder's name had failed to sync. After a power cut, it could keep a file that had been edited.
- A bit that decayed on the node's disk, or that root changed through a mapping, could be delivered as verified.
- `pull`, `path` and `run` could deliver wrong bytes if somebody wrote through a hard link meanwhile and put the file's time back.
- A forged stamp, or an edit through a mapping on tmpfs, passed as verified. Root followed users' links out of their caches.
- `verify` passed a pinned release that had lost a piece, and called files damaged that it had failed to check.
- `prefetch` and `pin` for many machines could exit 0 without one that was silent, restarting, or lost since it had finished.
- A download that only just fitted above `keep-free` was evicted within 30 s. It is now refused.
- A pull that began after an upload to S3 had ended could get only part of it.
- A URL that answers 404 or 410 was still delivered from memory.
- A bit that flipped on its way from S3 or another server was delivered, although the server gave a checksum.
- A sign-in page could be delivered as weights, and one 503 could give a URL's old version while the new one was arriving.
- A URL could give a stale, mixed or partial file: by a redirect that moved, a write in place, a cut body, a range with status 200, or another machine's loopback address.
- A hub's own URL was pulled without its digest. A URL that states a digest is now checked against it.
- The endpoint could answer a range at the start of a file with another repository's bytes.
- A client that read a branch's file in ranges could join two versions if the file had grown.
- `wget -c` joined two versions of a file after its branch had moved, and so did any client that resumed in a later `kettle run`. Such a resume now
  gets 409, and no longer the whole file. Jobs keep a record in `~/.cache/kettle-served`.
- `--token` was ignored for an identifier, and for a repository's URL on a mirror.
- A pin did not stand in for a URL that states a digest or answers 403, nor when the origin answered 400 or 402.
- A 4xx without the hub's error code that only one machine got was passed on to its neighbours. Up to eight now ask for themselves.
- While the machine with a pin was away, a release that the hub refuses was said not to exist. For a revision that has ever been pinned, a refusal now
  waits for up to 45 s while a machine or a site does not answer, and then gives exit 5.
- `add --url` took an old download for the URL's present version, and ignored `#sha256=`. Without a digest or a checksum it now reads the server's file once.
- A service of AWS credentials that was failing gave exit 4, "no access". It now gives 5.
- `pull --dry-run` downloaded a URL that has no ETag.
- Without a daemon, a pull could use another pull's hub, and send its token there. They now take turns.
- A short JSON message could be delivered as weights, and so could a new file that was finished in place during its download. The first now waits, as for a web page.
- `aria2c -c`, `axel` and `wget -c --content-disposition` could join two versions of a file at the endpoint. So could a resume on another machine.
  So could `wget -c --trust-server-names`, a Node program, and the resume of a private file under another token.
- With the API's quota spent, `@huggingface/hub` could store a file under an older commit's name. A URL that was written twice in one second could stay stale.
- A pull of a URL without an ETag got the old file, if it began after a change and while another pull was downloading.
- A pull from S3 could deliver an old object beside one that was uploaded after its replacement.
- While objects were being removed from an S3 prefix, a pull got the previous upload, as if the store were down. It now waits.
- The endpoint remembered only the first of two names by which one commit was loaded within a minute, so the other failed in an outage.

### Fixed: access and security

- A data folder that was restored without its modes left private weights open to every user.
- The volume driver mounted a finished download up to ten minutes later, without checking the token again.
- A machine that had been cut off from its site could be given a remembered listing while the hub answered it. A machine now probes a silent
  hub itself first, which can take a second.
- A machine that reached neither its site nor the hub gave private releases to revoked tokens. A minority now waits for the hub to confirm them.
- A revoked token kept its access if the hub was slow to refuse it, refused only its download, or had dropped the commit. A private pull now
  ends if its commit has gone and the repository has no `main`.
- In an outage, a repository that had turned private could be given to anyone after its owner had pulled it.
- A valid token could be told that it had no access, and a member with another `hub` could keep private pulls waiting in an outage.
- A 404 to one token kept a public repository from everybody in the next outage. A 404 to a token now costs a second lookup, with none.
- A refusal that the hub gave to a helper was forgotten, so that the next outage opened a repository that had turned private.
- A pull by the identifier of a file in a repository's folder waited for ever once no machine had the file.
- A pull never ended if an origin took over 10 s to begin an answer, or over 30 s to send a listing. A server that proves slow now gets two minutes to begin.
- Anybody could make `add` refuse a file, by listing its digest in a private repository. A file that has only been listed no longer binds an addition.
- In an outage, a pull by identifier could wait for the hub although a machine had the files from `add`. If no machine has them all, its search now
  waits up to two seconds for silent ones.
- A machine that was paused while it looked up a URL with no ETag downloaded it beside its replacement. Agents now ask the coordinator first.
- On a mirror with no `_id`, a private repository got the files of an earlier one of its name. There a forced push now costs a sample of each file.
- There, a copy of its git history was enough. The mirror must now answer a `HEAD` for each token and large private file.
- The second caller of a lookup, such as a long private pull behind a gateway, waited without saying why.
- Access that the hub has taken away now ends within a minute, by name, commit, identifier, endpoint and webseed.
- A revoked token went on working on a machine with no route to the hub, or when a user had exhausted the daemon's descriptors.
- A machine that could not reach the hub gave any token a release that was no longer public.
- A damaged, old, lost or unwritten log of access could make private files public, and let a refused token back in.
- A token that the hub had called invalid still opened its other private repositories during an outage.
- An answer that the site reused could cancel a later refusal, so that an outage let the refused caller back in.
- A new repository with a deleted one's name, or another S3 store with the same bucket, could get private files by listing their digests.
- A gated repository whose largest file was its README was open to all.
- `add` made a file public that had come from `add --private` or a presigned URL. It now fails.
- Half of a private file could pass for all of it. The proof now samples the whole file.
- Root could change other users' copies through shared hard links, and private weights were readable by everyone.
- Another user could take the endpoint's port during a restart, and the daemon still said that it was ready.
- An ordinary user could end the daemon, or fill its memory, through the control socket or the endpoint.
- A crafted model file could exhaust the memory of the node that held it. Two could get honest nodes banned.
- The `--metrics` port answered web pages.
- One user's revoked token or broken repository could fail another's pull of the same file, and show them its name.
  If it serves wrong bytes, that costs their machine about 2.5 copies at most.
- One user could stop a site by hanging up on many requests to the endpoint, or fill the daemon's memory with idle pulls.
- On a hub with no `_id`, whoever took a deleted private repository's name and history got its cached files during an outage.
- In an outage, a token that had been refused could get a renamed repository by its former name. So it could by another spelling of an S3 prefix, on a machine that had been off.
- A revoked S3 key, or an expired presigned URL, went on working on a machine with no route to the store, or with a wrong clock.
- In an outage, a bucket that had been deleted came back, and a prefix was closed by another store's 404.
- A pin that was handed over by a tag lost its other names, and a URL that was pinned by its identifier did not answer for its address.
- For a minute after the upgrade, a pin that had been made by identifier did not answer for its branch.
- `ls`, `pin` and `verify` denied the identifier of a part that had been pulled beside its release.
- An outage let in an S3 key that had been refused under another prefix or during a download, and a token whose refusal the endpoint had only relayed.

### Fixed: crashes and hangs

- A daemon did not start on a full XFS disk.
- A site regains its majority when most of its machines change their addresses and its coordinator does not.
- A site could not publish while another was cut off, if it had pulled many of that site's tags.
- A machine that cannot reach another site, or a supplier there that fails, no longer slows other imports from that site. A pull that waits
  for it says so.
- A site starts again though it was stopped just after it lost a machine, and a new site outlives the loss of one of two seeds.
- If a machine was lost just before the rest of its site was restarted in good order, with the coordinator last, names waited for it.
- A pull by identifier waited for ever if its release was unpublished meanwhile. It now exits 5.
- A site that was stopped cleanly while one of its machines was off could not start again without `kettle give-up`.
- A coordinator that could be dialled, but could not dial, stopped all publishing in silence.
- A faulty member could keep a file with a wrong piece from ever being repaired.
- `publish` and `drain` never ended if a keeper needed over 30 s to hash its copy. `pin` for many machines failed in the same way.
- A small pull waited for minutes beside many datasets of tiny files, and a large listing never crossed a port of a few Mbit/s.
- A site that lost its first machines just after others had joined waited for `kettle give-up`.
- A coordinator that was starved of processor time granted no leases. It now lengthens its timeouts, so a takeover just then can take twice as long as its pauses.
- A site whose machines all changed their addresses at once stopped for good. So could one whose disk had been full when its roster changed.
- A dozen pulls of many small files at once could stop a whole site, and many more could use up a daemon's descriptors.
- A release of many files, or a log that nobody read, could freeze a daemon. One that is stuck now writes its stacks and exits.
- Thousands of small files through the endpoint took gigabytes of memory, and blocked `ls`, eviction and shutdown.
- A pull of thousands of files into a full store slowed to two files a second.
- A daemon could panic, or be banned by its coordinator, when a file or a connection closed during an upload.
- A reload with a `listen` address that could not be used ended the daemon. So did renumbering a machine whose `metrics` named its old address.
- Setting `origin-rate` or `wan-rate` by a reload could stop downloads for hours.
- One machine that could be dialled but could not dial kept its site from new releases.
- A site that had shrunk could stop for good over its retired seeds, `bootstrap-expect`, or machines that had moved.
- After `wan-rate` was removed, a site could not pull what it had lent. A receiver that lost power could stop its suppliers' uploads.
- A flipped bit in the saved roster could make a site wait for a member that never existed.
- A seed that had long been off stalled a restarted site for a minute.
- A daemon that has been in its site starts while its seeds' names do not resolve.
- A request for over 64 TiB, or a very long error, could get an honest machine banned.
- A very large listing never reached a machine on a slow port.
- On a full disk, a file with one bad piece could not be pulled, and its good pieces were not served.
- On a full disk a stored release could not be held, and a deleted pod's hold never ended. After a reboot, a pod's own hold could block it.
- `unhold` failed on a full disk. `verify` said that files which were removed meanwhile had gone bad.
- A pull waited for ever after a squash, after losing the only holder of a URL without an ETag, or for a file that was still being copied to its server.
- One slow URL starved the hub's pulls, and a slow origin that ignores `Range` was begun again every minute.
- One private pull could stall public pulls that shared a file with it, behind a gateway or in an outage.
- One token that was over its quota could fail other users' lookups.
- One token's rate limit paused a release for all. One odd answer during a repair failed a file for the whole site.
- One user's lookups that could not end blocked every other user's on that machine.
- One machine's full disk failed another's pull of a URL without an ETag, and such a download ignored `quota`.
- Copies in repositories that had been deleted could keep an added release from being pulled by its identifier.
- A private release could not be pulled by its identifier after the fleet key had been changed.
- A URL without an ETag was refused if a private repository listed the same file.
- The fourth expiry of AWS credentials ended a pull.
- A pinned release that the hub had gated could not be pulled in a site that did not have it yet.
- Publishing the same files again waited for ever if both keepers had damaged their list of them.
- `--namespace Models` stopped all publishing. It is now refused at start.
- A mistyped setting of the daemon stopped every user's commands. They now warn.
- A machine that was paused as it asked for a URL held up every other pull of that URL for `--dead-after`.
- While the hub was down, a pinned addition could not be pulled on its own machine if a hub repository had the same files.
- A daemon that was killed on a disk without free inodes could not start again.
- A pull whose daemon's clock was set back could reject every listing, and ask the hub without pause, until the clock had caught up.

### Fixed: extra bytes from the origin

- A small file was fetched again if it had arrived just as an interrupted pull closed it.
- A coordinator that wakes does not obey a `give-up` that ended while it was frozen.
- Every member remembers what paused members hold, so the loss of the coordinator and its replicas costs no second copy of those files.
- Two sides of a cut cannot both use the origin after a machine has joined, left or been declared dead just as the cut began, short of a power cut in that moment.
- A small file could be fetched twice if its fetcher's disk failed just after it had passed the file on.
- A flipped bit in a piece that was fetched twice had the origin read again, although a slow machine had the sound copy. The repair now waits up to 30 s for it.
- A holder that hung for longer than `--dead-after`, and was then killed and restarted, got no `--restart-grace`, and cost a second copy.
- Members that stopped hearing their coordinator just before a change of votes could still confirm it, and both sides then had a majority.
- A power cut just after a machine had acknowledged a change of votes could give both sides of a cut a majority.
- A coordinator that was cut off just as machines joined it had a majority after a restart, as did the other side.
- A holder that its `--upload-rate` held back cost up to a quarter of a file. A machine that was cut off went on with a repair at the origin.
- A restart of the coordinator and its replicas could renew a file's slack.
- A holder with a few decayed pieces could be banned while it checked the file, and all that it held was then fetched again.
- A paused holder was forgotten if its site restarted, if the other holder died with the coordinator, or after many hours.
- A machine that was cut off from its site sampled the origin alone, for a proof of possession.
- A firewall between the machines of a site had each fetch its own copy. Only a majority now uses the origin.
- Restarting the only holder of a file, or a whole site, cost a second copy.
- A holder that was paused for longer than `dead-after`, or that its peers could not dial, cost a second copy.
- `bootstrap-expect` counted seeds that had never answered, so one empty seed could start a site alone.
- A site fetched again what it had lent, after a restart or while the borrower's holder was silent.
- A download from a server that ignores `Range` began again after 1.5 s of silence. It now waits for 30 s.
- A URL without an ETag was downloaded twice if its downloader fell silent before the first byte.
- A gateway that died could cost its site more than the slack.
- A gateway whose uplink crawled could fetch the same piece from the hub without end.
- The search for a flipped bit began again at the start of the file when its node and the coordinator were both disturbed.
- A change of coordinator cost a second copy of a URL that has no ETag.
- A daemon's restart during a pull of a URL without an ETag cost another copy.
- A URL that changed during a pull could cost the site more than 1.3 times its new version.
- A late machine could take a quarter of a release from the hub beside an idle holder.
- A site whose mirror serves wrong bytes is now named in `status`, and no longer lends or pools.
- A holder that was slow to rejoin after a long cut cost part of a copy. Pulls of what it held now wait for it, for `dead-after` at most.
- After one slow response of the hub, a late joiner could take an eighth of a file from the hub, beside a healthy holder.
- Each `add --url` took its own copy.

### Fixed: lesser faults

- `run` exited 1, and not 5, if its `--timeout` ran out just after the files were ready.
- With no `keep-free`, a pull or an `add` could exit 6 beside files that could be evicted, if a file fitted and its ledger did not. That takes 12 KiB more of room.
- An interrupted `publish` made the next exit 6 for a minute. `unpublish` left files that had been published under two names.
- `unpublish` exited 6 on a full machine, although it had worked. A publish that had lost its tag stayed on two disks if its publisher died.
- An S3 prefix with `.cache/huggingface/` could not be pulled. `--prune` did nothing for a folder of a repository in the cache.
- `pin`, `rm` and the like did not know the hub's URLs, presigned URLs, `@latest` or an unpublished tag.
- `verify` called a download damaged if another part of its release was pinned.
- `add` exited 6 on a disk that was full of files that could be evicted. It now evicts them.
- `add` and `publish` of a folder with thousands of files ran out of descriptors.
- `pin` failed for a published release that had been pulled in part on purpose.
- `status` did not name a paused holder that others waited for, if its file had been idle or the coordinator had changed.
- A killed pull could leave a full-size `.kettle-*` file for good. The next pull into that folder now removes it.
- A coordinator or replica whose port crawled could stall its site for ten seconds and more. Machines with very slow uplinks that asked
  first could make a pull several times as long.
- `doctor` failed a machine that helpers serve, and overlooked stopped machines in a key rotation. `pull --json` gives an `error` event for a bad flag too.
- The packages' reload needed procps, and a data folder under `/home` did not work.
- A pinned release that the hub refuses is no longer blamed on an outage. A pull of a URL says when it waits for its site.
- `prefetch` could take up to twice its `--timeout`.
- `path` and `run` respect `keep-free` when they copy. A pipe in a user's cache no longer hangs a pull.
- `status` names a sole holder whose uplink is the limit, however slow the origin is.
- A pull no longer takes the disk below `keep-free`, which may now be a share. The packages leave 2% free. The chart leaves 17%,
  and its pods are node-critical.
- In mid-rotation, `doctor` advised deleting the new key. It also says now if the daemon may not use BBR between sites.
- A daemon that root starts uses `/var/lib/kettle`, where other users find it. A pull that has no daemon says so.
- The guides, the packages' settings and the chart set `--bootstrap-expect`, and `doctor` asks for it.
- A node with a wrong key, a lost address or a frozen disk reported itself ready.
- `kettle hash` failed if a file got a new hard link while it was being read.
- A daemon that woke from a pause reset the endpoint's connections whose requests had come meanwhile. Some can still be closed; see the known issues.
- An addition with a file of a private repository was unknown to new tokens, and lost in a squash. Machines that joined after a pin did not wait for it.
- A machine that could not read its catalog or pins answered as if it had none. A pinned part of a newer commit hid a whole pinned release.
- False refusals: of a URL without an ETag on a full store, of one whose servers have an ETag each, of a stored file on a full disk, and while AWS's metadata service was busy.

### Faster

- Healthy machines no longer stop uploading on real networks, and one whose port recovers uploads again.
- The origin link goes to the release with the least left, so a small one does not wait behind large ones.
- Connections inside a site use CUBIC where the machine's default is BBR.
- Thin links, weak uploaders and a lone holder no longer make the swarm collapse.
- A coordinator's memory and takeover time no longer grow with machines times stored files.
- Sites that did not ask lend their origin links. Weights cross between sites compressed, or as deltas against a checkpoint that both hold.
- A late machine's pull from fast peers uses several connections and cores. Thousands of small files no longer crawl.
- With `background`, a pull no longer crawls on a machine whose every core is busy. Its niceness is now 5, not 10.

### Added

- `kettle path` and `kettle run` give a job the node's own copy, and hold it. A CSI driver and a Helm chart do the same for pods.
- `kettle publish` and `kettle unpublish` name your own checkpoints. `kettle drain` retires a machine that keeps some.
- Datasets, kernels, `s3://` prefixes and presigned URLs as targets. AWS credentials are found by the AWS SDK.
- The endpoint relays whatever Kettle does not serve, so `HF_ENDPOINT` can be set for a whole machine.
- Machines without a route to the hub pull through those that have one.
- `--listen` takes a port, an interface, a network or a host name, and follows a change of address. Seed names are resolved again.
- SIGHUP reloads keys, limits and seeds.
- `kettle nodes`. `ls`, `pin`, `unpin` and `rm` act on other machines, and `--host` names them. `doctor` compares a site's settings.
- `prefetch ORG/ --follow` prefetches an organisation's new repositories. There is a Grafana dashboard.
- `status` and the live page name a machine that is holding others up.
- `--download-rate`.
- `kettle give-up` tells a site that its silent machines will not return.
- `pull --copy` and `--prune`, and the options of `hf download`.
- `serve --bootstrap-expect`, which stops seeds with empty disks from starting a second site.

### Changed: new waits and refusals

- `--prune` leaves a folder as it is if the answer may be out of date, and a cache if the name is one that the caller's job holds.
- A `publish` that has to evict stores nothing until its site has a majority, and another machine could keep the files.
- Stopping a daemon takes about a quarter of a second longer, and up to 1.5 s, while its site checks who is left to vote.
- A goodbye, and any other change of votes, counts only once it is on the disk. On a very slow disk, stopping a daemon can take up to a minute.
  A site in which most disks refuse every write cannot shrink to half without `kettle give-up`. Nor can a site go on without such a machine, if that has been its only voter since its disk failed.
  The new file `roster.spare` keeps room on a full disk.
- After the upgrade, or when a namespace is first set, names wait for every machine of the saved roster, or for `kettle give-up`.
  So keep the addresses as they are during the upgrade.
- Machines that are upgraded to a new protocol wait for the last old one of their site, or for `kettle give-up`.
- A pull from a sole holder with `--upload-rate` takes no part from the origin, and so can take a third longer.
- A lone site without `--bootstrap-expect` gives exit 5, not 3, for a name that was never published, and a pull without a tag has a note.
  A site that lacks most of its seeds counts as not answering for names, until they are back or `kettle give-up` is run.
- `split-wait` is `forever` by default, and machines that refuse connections keep their votes. A site that loses half of its machines at once
  waits for them, or for `kettle give-up`. What only a stopped daemon holds is awaited for `restart-grace`.
- `rm` and `gc` end only once the site has recorded the removal, or after 5 s.
- Pulls wait, by name, for a holder that is paused or answers nobody, until it is back or `kettle give-up` is run.
- `publish` waits for its site's majority, and a restarted node has no vote on names until it has caught up. After a power cut that a
  machine does not survive, publishing waits for `kettle give-up`. A site of one machine answers
  for names only with `--bootstrap-expect 1` or another site. A daemon with a namespace may take 5 s longer to stop.
- Unless another site answers, a site's first publish waits for most seeds, and for a machine that it has lost without a goodbye. Without
  `--bootstrap-expect` it also waits for any seed that is silent.
- `publish` has its site save the tag twice. A tag whose publish was interrupted exits 5 on a machine without a majority. "No room" needs every machine's answer.
- `drain`, `publish` and the trimming of a spare copy wait until the copies that they rely on have been hashed again.
- `prefetch` counts no machine by a report that is over about 4 s old, or while it repairs a file.
- The namespaces `api`, `buckets`, `resolve-cache` and `v2` are refused, since the endpoint cannot serve them.
- While a site is down, a pull of an unknown identifier exits 5 after two minutes, and one of an unpublished tag at once. The former also holds
  once a machine has left, until that is back or `kettle give-up` is run, unless it was drained and had no addition or pin.
- If most voters start from empty disks or copies of their data folders, names wait for the machines that are away, or for `kettle give-up`.
  If all have empty disks, names also wait for every seed, and for as many machines as the site has ever had.
  A copy of a running daemon's folder no longer stands for its machine at a new address.
- `unpublish` on the only running machine of a site waits for a second one, or for `kettle give-up`, unless the others were drained.
- While exactly half of a site is silent, a lookup of a published name takes half a second longer.
- `publish` takes half a second longer while a member of its site does not answer, and `unpublish` and `drain` a quarter.
- A pull waits up to 15 s for a link that a suspended pull into the same folder has been given. `add` and `publish` wait up to ten minutes for
  quota that is set aside for another addition.
- While the hub answers anyone in the site, a private release needs its yes to that token from the last minute. Behind a gateway,
  or with a token that is over its quota, a private pull may therefore wait.
- A pull from S3 shares no lookup that began before it did. A private file is delivered only with a permission of the last 45 s.
- The endpoint sends no header before its whole file is proven, so a look at a cold file's header downloads the file.
- A pull into a cache whose branch was moved in the last five seconds waits that long, and asks the hub again.
- `rm`, `pin` and `unpin` for many machines take one more round trip, and wait up to 10 s longer for a machine that falls silent midway.
- `pin` exits 5 if files are missing.
- A `--join` node that starts all alone with an empty disk waits 10 s for the other seeds.
- Each user has at most 1,024 connections to the control socket, and as many to the endpoint.
- `--metrics` answers only to an IP address, `localhost`, the machine's host name or an `--endpoint-name`.
- The packages have `kettle.socket`, which keeps the endpoint's port. If you set `endpoint`, give it to that unit too. A node without its endpoint is not ready.
- Rates may be given in bits, as in `2Gbit`. Units that could mean either, such as `16M` or `16Mb`, are refused.
- An S3 store whose ETags look like MD5s, and are not, now needs `KETTLE_S3_ETAGS=opaque`.
- While a hub with no `_id` fails, a token waits for a large private file that it has never had on any machine that answers.
- A resume by a branch's name gets 409 if the fleet remembers an earlier version of the file there. The redirect from a branch has a query.
  While a machine does not answer, each such resume waits up to 2.5 s.
  In a job, a later version counts too, unless the machine has sent the job's.
- `add --url` waits while another machine compares the same file, however slow that is.
- While the API's quota is spent, a request for a branch's tree waits for the hub's resolver, for ten seconds if that hangs, and gets 503 if the branch has moved.
- While a machine cannot read its catalog, a refusal can take 2.5 s longer, and an unknown identifier exits 5.
- The lookup of a URL takes a second longer if its file has just been written, and always if its server gives the present as `Last-Modified`.
- If a server gives no ETag and no `Last-Modified`, or redirects somewhere new each time, pulls that begin over five seconds into a download wait for a second one.
- A prefix in S3 is listed twice.
- Once a file has changed, a new download by its branch can get 409 after a break, unless it is by `wget` or `axel`. A second run of `axel` on its part then retries for ever.
  Only `wget` and the hub's own clients get a redirect with no query. A JavaScript program that has asked for the first byte may be refused the last slice.
- A refusal under one name of a renamed repository closes its other names for an outage, until the hub confirms them. The machine asks it at once, with the caller's token.
- In an outage, a token that has been refused anything since it was last let in costs up to two more rounds of searches, of two seconds each while a machine is silent.
- While an object store answers others in the site, a machine that cannot ask it waits for its yes to that key on another machine. A failing store is sent a few unsigned requests, or one from every machine if it is silent, and memory waits up to eight seconds for those.
- Machines without their site's majority use no remembered S3 listing while the store is silent, as for the hub's private releases. If the others are gone for good, run `kettle give-up`.

### Changed: more hashing and more copies

[The journal](../what-correctness-cost.md) has the measurements.
- An `add` that has to evict first hashes those of its files that have the size of a private one.
- For ten minutes after a peer complains of a piece, a node hashes every piece before it sends it.
- Every delivery, `path` and `prefetch` reads its files back from the disk and hashes them, and each copy is hashed again. From fast peers
  a late machine's pull takes about twice as long. Where a link is the limit, pulls ended from under a second to
  9 s later, the most with files of 4 GiB on tmpfs.
- Without reflinks, a hold or a pull, by any user, shares a file with no other hold or delivery, and whichever comes second is a copy. Every pull
  or hold of a pinned file is a copy, except for a volume. `pin` hashes the release, and copies the weights that anybody has pulled, held or
  added. The first start after an upgrade does that for existing pins, and `status` warns if there is no room. An older hold
  keeps its links until it is asked for again. Folders that the older build delivered go on sharing their weights with each other, so
  that root's write to one reaches the rest, until you pull into them again.
- A pull checks its files again at its end, and hashes the small ones, or all on tmpfs and FUSE. After a reboot, the first pull into
  a folder hashes the files that are there.
- `add` reads each file a second time, to see that it has not changed.
- Text files, and files under 1 MiB, are delivered as the user's own copies instead of hard links.
- The time for which a machine is off does not count against a hold.
- A job's hold lasts until every process that the job started has ended. If a job is killed whole where it has no kernel keyring, as in
  most containers, its hold lasts for a week, or until `kettle unhold` or a reboot.

### Changed: formats

- On XFS the data folder has a new file of 8 MiB, `control.ballast`.
- A pull of a single file leaves a memo in an attribute of its folder, or in the user's state folder.
- The file `roster` names its own inode, how each absent machine left, and its node's last move.
- The data folder's version is 2. A folder of version 1 is read, and from then on the earlier build refuses it.
- The roster marks the voters that are not yet confirmed.
- The roster file is version 2, and version 1 is read. The files `names/votes` and, on a node that lends its link, `loans` are new.
- The file `paused` is new. It exists on up to four machines of a site while a holder is paused.
- The data folder has a new folder, `marks`, and the log of access has checksums. A file of an older data folder counts as
  private unless a public listing has delivered it there.
- A token's fingerprint no longer depends on the fleet key, so whoever reads a data folder can test guesses at a short secret.
  Pull private releases by name once more before you rely on their identifiers, or on memory during an outage.
- The record of pins holds their listings, and has a second copy, `pins.copy`. Older records are read.
- Each job has a lock file and a session keyring of its own. Jobs of the older build keep their holds.
- A hold's record is saved twice in its file. Older records are read, and written again.
- A URL or object whose server gives a checksum has a new kind of source key, `checked`. Copies under its old key are not reused.
- The commit of a newly published single file is no longer the start of its identifier. Bindings have four new fields; older ones are read.
- A new tag's `sequence` starts from the time in milliseconds. The roster file lists the machines that are away, and `names/votes` the seeds that were given up.
- The log of access says which large private files a hub with no `_id` has served to each token.
