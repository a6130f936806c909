# Notes on single bugs

Each describes the code as it was. [The journal](../README.md) has the decisions.
[One list](before-the-first-release.md) has every change before the first release.

## Found before 0.4.0

- [A coordinator that heard nobody wrote off every spot machine](a-deaf-coordinator-wrote-off-spot-machines.md)
- [A hiccup between sites failed a file that the other site had](a-hiccup-that-failed-a-file.md)
- [A list of files was accepted, and was too heavy to be served](a-list-too-heavy-to-be-served.md)
- [A holder crashed on a queue that it read twice](a-queue-that-was-read-twice.md)
- [One failed file cut off the rest of its pack](one-failed-file-cut-off-its-pack.md)
- [The files of a pack had no account with the coordinator](packed-files-had-no-account.md)
- [Ranks whose paths alternate could never publish](a-division-was-too-long-to-send.md)
- [A rank's machine did not take over its share](a-rank-did-not-take-over-its-share.md)
- [Repair kept the wrong files of a share](a-share-had-two-orders.md)
- [`verify` called a sound keeper of a share damaged](verify-needed-the-other-shares.md)
- [A full disk and a restart opened private files](a-full-disk-opened-private-packed-files.md)
- [A pack passed over the files that were open](a-pack-passed-over-open-files.md)
- [A read error and a restart deleted a pinned pack](a-read-error-deleted-a-pinned-pack.md)
- [A restart undid the repair of packed files](a-restart-undid-the-repair-of-packed-files.md)
- [A small file's spare was dropped](a-small-files-spare-was-dropped.md)
- [A wrong read that passed lost a packed file](a-wrong-read-lost-a-packed-file.md)
- [`add` of pulled packs spared no download](add-of-pulled-packs-gave-no-git-keys.md)
- [An earlier command refused packed files](an-earlier-command-refused-packed-files.md)
- [A pack that failed one read was never tried again](an-unread-pack-was-never-tried-again.md)
- [Evicting packed files freed nothing on a full disk](evicting-packed-files-freed-nothing.md)
- [Repacking copied a wrong read](repacking-copied-a-wrong-read.md)
- [A deposed coordinator rewrote an order's versions](a-deposed-coordinator-rewrote-an-orders-versions.md)
- [A host pattern selected the opposite machines](a-host-pattern-selected-the-opposite.md)
- [A public piece was coded against a private base](a-public-piece-was-coded-against-a-private-base.md)
- [A test that read files whole missed its deadline](a-test-that-read-files-whole.md)
- [A pod got another tag after a reboot](a-volume-changed-its-tag-at-a-reboot.md)
- [An offline job read an older `main`, and an online one moved `main` back](an-offline-job-read-an-old-main.md)
- [A failed pull left an earlier marker beside two revisions](an-old-marker-stayed-beside-a-mix.md)
- [An order followed another machine's hub](an-order-followed-another-hub.md)
- [A growing file passed for a new version](a-growing-file-passed-for-a-new-version.md)
- [A HEAD counted as access to a URL](a-head-counted-as-access-to-a-url.md)
- [A plain notice was delivered as weights](a-notice-was-delivered-as-weights.md)
- [A whole download came from the lagging mirror](a-whole-download-came-from-the-lagging-mirror.md)
- [An expired pull gave up during any wait](an-expired-pull-gave-up-during-any-wait.md)
- [An open picture opened a gate](an-open-picture-opened-a-gate.md)
- ["Private" did not spread](private-did-not-spread.md)
- [The hub's wait was passed on only once](the-hubs-wait-was-passed-on-only-once.md)
- [A copy that outlived its call](a-copy-that-outlived-its-call.md)
- [A disk error killed the worker](a-disk-error-killed-the-worker.md)
- [A job that forgot its target](a-job-that-forgot-its-target.md)
- [A state dict that was not filled](a-state-dict-that-was-not-filled.md)
- [A stream that changed its commit](a-stream-that-changed-its-commit.md)
- [A streamed folder that misled vLLM](a-streamed-folder-that-misled-vllm.md)
- [An update that kept old matrices](an-update-that-kept-old-matrices.md)
- [Half a model, or its old form](half-a-model-or-its-old-form.md)
- [Plugins that chose other files](plugins-that-chose-other-files.md)
- [A drain passed the last copy of a release under other paths](a-drain-passed-the-last-copy-under-other-paths.md)
- [A keeper that had lost its record and its receipt dropped a release](a-keeper-lost-its-record-and-its-receipt.md)
- [A publish did not wait for an absent rack](a-large-site-published-into-one-rack.md)
- [A rollout that wiped its machines lost the quorum](a-wiped-voter-was-ready-too-soon.md)
- [Backups of most voters bound a tag again](backups-of-most-voters-rebound-a-tag.md)
- [Each share added a pair of machines that would lose the release](each-share-added-a-fatal-pair.md)
- [Spot machines stood in for lasting ones](spot-machines-stood-in-for-lasting-ones.md)
- [A clock ended a hold whose record was lost](a-clock-ended-a-hold-without-a-record.md)
- [A pull failed just after a delivery was given away](a-delivery-that-was-just-given-away.md)
- [A job read a held file that was known to be bad](a-job-read-a-file-that-was-known-to-be-bad.md)
- [A daemon that was starting ignored SIGTERM](a-starting-daemon-ignored-sigterm.md)
- [An old addition whose mark was copied last became cache](an-old-addition-whose-mark-was-copied-last.md)
- [Each `add` read every listing](each-add-read-every-listing.md)
- [The identifier of a part was denied](the-identifier-of-a-part-was-denied.md)
- [The tables of packs took the room of the last files](the-tables-of-packs-took-the-last-files-room.md)
- [The tables of packs were never read again](the-tables-of-packs-were-never-read-again.md)
- [Each request to the webseed sorted the whole store](the-webseed-sorted-the-whole-store.md)
- [A failed step ended in exit 0](a-failed-step-ended-in-exit-0.md)
- [A publish outlived its trainer](a-publish-outlived-its-trainer.md)
- [A watcher waited for its own folders, and looked well](a-watcher-waited-for-its-own-folders.md)
- [An alias raced a retirement](an-alias-raced-a-retirement.md)
- [An ordered alias in conflict became cache](an-ordered-alias-in-conflict-became-cache.md)
- [An unfinished step retired the last whole one](an-unfinished-step-retired-the-last-whole-one.md)
- [`--keep` retired an ordered tag](keep-retired-an-ordered-tag.md)
- [Leaving a stream early never returned](leaving-a-stream-early-never-returned.md)
- [One failed step hung every rank](one-failed-step-hung-every-rank.md)
- [Parts waited behind a long list](parts-waited-behind-a-long-list.md)
- [Ranks whose tensors made no model retired a good step](ranks-that-made-no-model.md)
- [`watch` denied an alias while a site was silent](watch-denied-an-alias.md)
- [A new machine confirmed an addition that its site then denied](a-new-machine-confirmed-an-addition-alone.md)
- [A site that the coordinator did not name yet was left out](a-new-site-was-left-out.md)
- [An order for an organisation took its old private repositories](an-order-took-old-private-repositories.md)
- [A pull that another had overtaken left the marker beside a mix](an-overtaken-pull-left-a-marker.md)
- [An upgrade from 0.2.0 excused a machine that was off](an-upgrade-excused-an-absent-machine.md)
- [Two spellings of one order stood side by side](two-spellings-made-two-orders.md)
- [A whole pack that was never sealed came again](a-whole-pack-that-was-never-sealed.md)
- [Each retired step surveyed the whole store](each-retired-step-surveyed-the-store.md)
- [One standing order evicted another's files](one-order-evicted-anothers-files.md)
- [Reinstalled machines never ended a secession](reinstalls-never-ended-a-secession.md)
- [A resumed hold forgot its alias](a-resumed-hold-forgot-its-alias.md)
- [A restart made a stream give up on its holder](a-restart-made-a-stream-impatient.md)
- [A stream failed on a copy that it could not open](a-stream-failed-on-a-copy-it-could-not-open.md)
- [A stream waited for room that it held itself](a-stream-waited-for-its-own-room.md)
- [`--keep` took a step from a stream](keep-took-a-step-from-a-stream.md)
- [One failed write spoilt a holder for streams](one-failed-write-spoilt-a-holder-for-streams.md)
- [The open files of streams had no bound](open-files-of-streams-had-no-bound.md)
- [Streams used up the descriptors](streams-used-up-the-descriptors.md)
- [The daemon paid for a user's pages](the-daemon-paid-for-a-users-pages.md)
- [A HEAD reopened a private artifact's name](a-head-reopened-a-private-artifact.md)
- [A job could not upload under the login profile](a-job-could-not-upload-under-the-profile.md)
- [A presigned object of several parts kept a flipped bit](a-presigned-object-kept-a-flipped-bit.md)
- [A refusal under a new name ended no grant](a-refusal-under-a-new-name-ended-no-grant.md)
- [Another user's start freed a closed range](another-users-start-freed-a-closed-range.md)
- [The endpoint waited for ever for a file that the hub lacks](the-endpoint-waited-for-a-file-that-the-hub-lacks.md)
- [A pack whose seal had failed held up its files](a-failed-seal-held-up-a-packs-files.md)
- [A slow stream stalls publishes](a-slow-stream-stalls-publishes.md)
- [A spared step fails at a restart](a-spared-step-fails-at-a-restart.md)
- [An expired URL waits in the second read](an-expired-url-waits-in-the-second-read.md)
- [`--keep` takes a step that is only open](keep-takes-a-step-that-is-only-open.md)
- [Rival pulls still mark a mix](rival-pulls-still-mark-a-mix.md)
- [An idle daemon gained a goroutine](an-idle-daemon-gained-a-goroutine.md)
- [A signal handler's publish hung on the log](a-handlers-publish-hung-on-the-log.md)
- [A mapped read hides holes on tmpfs](a-mapped-read-hides-holes-on-tmpfs.md)
- [A pool with fewer workers than parts hung](a-pool-smaller-than-its-parts-hung.md)
- [An unfinished torch save retired the last whole step](an-unfinished-torch-save-retired-the-last-whole-step.md)
- [Ranks that are one call apart save nothing](ranks-one-call-apart-save-nothing.md)
- [`add --url` refused a right file in even parts](add-refused-a-right-file-in-parts.md)
- [Two steps of the example had one loss](two-steps-had-one-loss.md)
- [A returning holder served what had turned private](a-returning-holder-served-private-files.md)
- [A cut GGUF file retired the last whole step](a-cut-gguf-retired-the-last-whole-step.md)
- [An offline job was refused a right folder](an-offline-job-was-refused-a-right-folder.md)
- [A vLLM update kept half of every expert](an-update-kept-half-of-every-expert.md)
- [Each forgotten listing listed every copy](each-forgotten-listing-listed-every-copy.md)
- [A closed draft shared its table with the real file](a-draft-shared-its-table.md)
- [A failed seal freed the files of a pack](a-failed-seal-freed-a-packs-files.md)
- [A growing file with an old date was delivered cut](a-growing-file-with-an-old-date-was-cut.md)
- [A mirror's HEAD counted as access](a-mirrors-head-counted-as-access.md)
- [Sound gateways declared a hoard, and each brought in everything](sound-gateways-declare-a-hoard.md)
- [An exporter crashed on a file that it had yet to open](an-exporter-crashes-on-a-file-that-is-opening.md)
- [A hub with slow connections was taken for a thin link](a-narrow-hub-looked-like-a-thin-link.md)
- [A link with a short queue failed leases while it brought bytes](a-short-queue-failed-leases.md)
- [Messages of an unknown kind stopped a trunk for good](unknown-messages-stop-a-trunk.md)
- [A new frame silenced older leaders](a-new-frame-silenced-older-leaders.md)
- [A pause outlived its coordinator](a-pause-outlived-its-coordinator.md)

## Found after 0.2.0

- [Removing a file ended the addition of a folder](a-file-and-a-folder-of-it.md)
- [Any user could end lost-pins](a-user-ended-lost-pins.md)
- [An addition passed for a repository](an-addition-that-passed-for-a-repository.md)
- [An ambiguous start removed two additions](an-ambiguous-start.md)
- [An empty selector chose every machine](an-empty-selector.md)
- [A cache that kept an older main](a-cache-that-kept-an-older-main.md)
- [A delivered file that decayed](a-delivered-file-that-decayed.md)
- [A full disk locked both releases out](a-full-disk-locked-both-releases-out.md)
- [A lost log opened a private addition in an upgrade](a-lost-log-opened-a-private-addition.md)
- [A second upgrade shrank a pin](a-second-upgrade-shrank-a-pin.md)
- [An upgrade left additions as cache](an-upgrade-left-additions-as-cache.md)
- [A command that acted twice](a-command-that-acted-twice.md)
- [A failure that Python took for success](a-failure-that-python-took-for-success.md)
- [A lost answer that undid an unpublish](a-lost-answer-that-undid-an-unpublish.md)
- [A signal that ended Python's holds](a-signal-that-ended-pythons-holds.md)
- [A site that answered an unpublish, and forgot it](a-site-that-answered-and-forgot.md)
- [Slow syncs that stopped publishing](slow-syncs-that-stopped-publishing.md)
- [A failed add left its files open](a-failed-add-left-its-files-open.md)
- [`add` opened a private object that had been evicted](add-opened-an-evicted-private-object.md)
- [`add --private` left a plain add public](add-private-left-a-plain-add-public.md)
- [Files that were added with a private one were open](files-added-with-a-private-one-were-open.md)
- [A judge that waived a copy](a-judge-that-waived-a-copy.md)
- [A purge of a mounted folder](a-purge-of-a-mounted-folder.md)
- [A reload that passed a mistake](a-reload-that-passed-a-mistake.md)
- [A setting below a table](a-setting-below-a-table.md)
- [An audit that was red](an-audit-that-was-red.md)
- [Numbers that changed in the settings](numbers-that-changed-in-the-settings.md)
- [Tests that shared a client](tests-that-shared-a-client.md)
- [A complete cache that was read-only](a-complete-cache-that-was-read-only.md)
- [A named file was dropped](a-named-file-was-dropped.md)
- [A private resume under a spent quota](a-private-resume-under-a-spent-quota.md)
- [A record that another user could not see](a-record-that-another-user-could-not-see.md)
- [A resume that an old listing freed](a-resume-freed-by-an-old-listing.md)
- [A sent shard blocked the next](a-sent-shard-blocked-the-next.md)
- [An odd path vanished from the tree](an-odd-path-vanished-from-the-tree.md)
- [An old time fooled the hub's client](an-old-time-fooled-the-hubs-client.md)
- [If-Match was ignored](if-match-was-ignored.md)
- [Jobs corrupted the user's cache](jobs-corrupted-the-users-cache.md)
- [One bad token changed a repository for all](one-bad-token-changed-a-repository-for-all.md)
- [Pruning mixed two stores](prune-mixed-two-stores.md)
- [Pruning the cache took current weights](pruning-the-cache-took-current-weights.md)
- [Two dots led to another folder](two-dots-led-to-another-folder.md)
- [A bound tag that passed for refused](a-bound-tag-that-passed-for-refused.md)
- [A Ctrl-C that let a tag be bound twice](a-ctrl-c-that-bound-a-tag-twice.md)
- [A cut that moved both copies to the spare's site](a-cut-that-moved-both-copies.md)
- [A dead disk that counted as a copy](a-dead-disk-that-counted-as-a-copy.md)
- [A publish that failed on what it excluded](a-publish-that-failed-on-what-it-excluded.md)
- [A record on one disk that spoilt a confirmed tag](a-record-on-one-disk-that-spoilt-a-tag.md)
- [A tag that was bound to cache](a-tag-bound-to-cache.md)
- [Parts that succeeded on an old publish](parts-that-succeeded-on-an-old-publish.md)
- [Two keepers in one rack](two-keepers-in-one-rack.md)
- [One 429 closed a public artifact](a-429-closed-a-public-artifact.md)
- [A redirect to a login page counted as access](a-login-page-counted-as-access.md)
- [A mirror without HEAD gave no weights](a-mirror-without-head-gave-no-weights.md)
- [A mirror's 404 counted as access](a-mirrors-404-counted-as-access.md)
- [A pull into a shared cache followed another user's link](a-shared-cache-followed-a-strangers-link.md)
- [An expired login closed a public artifact](an-expired-login-closed-a-public-artifact.md)
- [Many refusals undid a refusal](many-refusals-undid-a-refusal.md)
- [One failed probe cost a copy](one-failed-probe-cost-a-copy.md)
- [The endpoint fetched from any registry](the-endpoint-fetched-from-any-registry.md)
- [The log had a URL's query](the-log-had-a-urls-query.md)
- [A command to the fleet that acted after Ctrl-C](a-fleet-command-after-ctrl-c.md)
- [A long list or table that never reached another site](a-long-message-that-never-arrived.md)
- [A download tied an addition to its original](a-download-tied-an-addition-to-its-original.md)
- [A drain let the pin of a published tag go](a-drain-let-a-pin-of-a-tag-go.md)
- [A drain vouched for an old daemon](a-drain-vouched-for-an-old-daemon.md)
- [A drained machine took an addition](a-drained-machine-took-an-addition.md)
- [A pin passed weights that had been saved over](a-pin-of-weights-that-were-saved-over.md)
- [A read error cost an addition its other keys](a-read-error-cost-an-addition-its-keys.md)
- [A renamed site dropped its ordered copies](a-renamed-site-dropped-its-ordered-copies.md)
- [A save over a delivery destroyed an ordered copy](a-save-destroyed-an-ordered-copy.md)
- [An addition just after a pull took two copies](an-addition-after-a-pull-took-two-copies.md)
- [An order that did not fit lost its last version](an-order-that-did-not-fit-lost-its-version.md)
- [An ordered identifier lost its listing](an-ordered-identifier-lost-its-listing.md)
- [An ordered identifier was not counted as kept](an-ordered-identifier-was-not-counted.md)
- [Decay in kept files went unseen](decay-in-kept-files-went-unseen.md)
- [A full log that ended Python's commands](a-full-log-that-ended-pythons-commands.md)
- [A publish that hid an identifier](a-publish-that-hid-a-local-identifier.md)
- [Names that lost a site whose seeds were off](names-that-lost-a-site-without-seeds.md)
- [A machine that was cut off stayed ready](a-cut-off-machine-stayed-ready.md)
- [Publishing waited for a drained voter](a-drained-voter-was-waited-for.md)
- [A release was confirmed on two spot machines](a-release-on-two-spot-machines.md)
- [A reused address denied an addition](a-reused-address-denied-an-addition.md)
- [A second change of address stopped publishing](a-second-move-stopped-publishing.md)
- [A table that could not be synced counted as saved](a-table-that-was-read-and-not-synced.md)
- [A site denied what a few machines added behind a cut](an-addition-behind-a-cut-was-denied.md)
- [A site denied an addition that no disk had noted](an-addition-that-no-disk-had-noted.md)
- [A rolling upgrade bound a tag twice](an-upgrade-bound-a-tag-twice.md)
- [An upgrade forgot the tags of stopped machines](an-upgrade-forgot-stopped-machines.md)
- [Clean stops left one voter](clean-stops-left-one-voter.md)
- [`drain` let the only voter go](drain-let-the-only-voter-go.md)
- [Voters that were replaced while read-only hid a tag](read-only-voters-hid-a-tag.md)
- [`rm` on one machine denied the copy of another](rm-denied-another-machines-copy.md)
- [Snapshots of the voters hid later tags](snapshots-of-the-voters-hid-tags.md)
- [Spot machines took all the votes](spot-machines-took-the-votes.md)
- [A mistyped identifier waited for two minutes](two-minutes-for-a-mistyped-identifier.md)
- [Voters that all failed to save were never replaced](voters-that-all-failed-to-save.md)
- [Wiped seeds denied the additions of their site](wiped-seeds-denied-an-addition.md)
- [Wiped seeds founded a second table](wiped-seeds-founded-a-second-table.md)
- [A fast clock made a URL's old file the newest](a-fast-clock-made-an-old-url-the-newest.md)
- [A folder's name forged a line of `ls`](a-folders-name-forged-a-line-of-ls.md)
- [A neighbour without a route made a URL stale](a-neighbour-without-a-route-made-a-url-stale.md)
- [A proxy with a bare % was ignored](a-proxy-with-a-percent-sign-was-ignored.md)
- [A restore left orders and settings open](a-restore-left-orders-and-settings-open.md)
- [A slow clock undid a refusal](a-slow-clock-undid-a-refusal.md)
- [An addition died with its private base](an-addition-died-with-its-base.md)
- [Another hub under the same name answered for the site](another-hub-under-the-same-name.md)
- [Another site's hub outranked this one's](another-sites-hub-outranked-this-ones.md)
- [One machine's proxy closed a public repository](one-machines-proxy-closed-a-repository.md)
- [`path` did not start over after a squash](path-did-not-start-over.md)
- [Private names showed in `ls` and `status`](private-names-showed-in-ls-and-status.md)
- [The coordinator's clock was held against the hub's](the-coordinators-clock-against-the-hubs.md)
- [A drain missed a release that it had under another name](a-drain-missed-a-mirrored-release.md)
- [A held folder stayed closed to its user](a-held-folder-that-stayed-closed.md)
- [A hold evicted cache, and did not fit](a-hold-evicted-and-did-not-fit.md)
- [A kill forgot the use of small files](a-kill-forgot-the-use-of-small-files.md)
- [A pattern of names skipped a silent machine](a-pattern-skipped-a-silent-machine.md)
- [A pin passed over the newest commit](a-pin-passed-over-the-newest-commit.md)
- [A read error turned an order's last version into cache](a-read-error-ended-a-stand-in.md)
- [A command for all machines left out a site](all-left-out-a-site.md)
- [Verify called a running download damaged](verify-called-a-download-damaged.md)
- [Verify passed broken holds and orders](verify-passed-broken-holds-and-orders.md)
- [A copied cache kept an older main](a-copied-cache-kept-an-older-main.md)
- [A dry run missed small objects](a-dry-run-missed-small-objects.md)
- [A failing link was kept](a-failing-link-was-kept.md)
- [A flipped bit with nothing to check](a-flipped-bit-with-nothing-to-check.md)
- [A login for port 443](a-login-for-port-443.md)
- [A mirror that ignored "recursive"](a-mirror-that-ignored-recursive.md)
- [A placeholder ETag gave old weights](a-placeholder-etag-gave-old-weights.md)
- [A prefix that never rests](a-prefix-that-never-rests.md)
- [A split GGUF got unloadable names](a-split-gguf-got-unloadable-names.md)
- [A stale note outlived a retry](a-stale-note-outlived-a-retry.md)
- [A URL that was being written](a-url-that-was-being-written.md)
- [A URL's checksum was dropped](a-urls-checksum-was-dropped.md)
- [An image's layers passed for files](an-images-layers-passed-for-files.md)
- [An S3 list that went round](an-s3-list-that-went-round.md)
- [An upload in one part](an-upload-in-one-part.md)
- [GovCloud shared its buckets' names](govcloud-shared-its-buckets-names.md)
- [One file was refused for another's path](one-file-refused-for-anothers-path.md)
- [Pruning took a file that only had another key](pruning-took-a-file-with-another-key.md)
- [Readers of ranges evicted each other](range-readers-evicted-each-other.md)
- [Root's job locked a user out of her cache](roots-job-locked-a-user-out.md)
- [Short-lived objects stopped a pull](short-lived-objects-stopped-a-pull.md)
- [Two AWS settings were ignored](two-aws-settings-were-ignored.md)
- [Uneven parts were called corrupt](uneven-parts-were-called-corrupt.md)
- [What the rule for resumes cannot see](what-the-rule-for-resumes-cannot-see.md)
- [`doctor` hung with the disk](doctor-hung-with-the-disk.md)
- [`doctor` passed an unfinished change of keys](doctor-passed-an-unfinished-change-of-keys.md)
- [Other sites that spent the room for an unpublish](other-sites-that-spent-the-reserve.md)
- [A firewalled helper stalled a machine without internet](a-firewalled-helper-stalled-a-machine-without-internet.md)
- [A holder in reach was never asked](a-holder-in-reach-was-never-asked.md)
- [A holder with a hung disk said "busy" for ever](a-holder-with-a-hung-disk-said-busy-for-ever.md)
- [A paused puller kept others from evicting](a-paused-puller-kept-others-from-evicting.md)
- [One hung disk stopped a file for the whole site](one-hung-disk-stopped-a-file-for-the-site.md)
- [Paused fetchers left the origin idle](paused-fetchers-left-the-origin-idle.md)
- [The wait for a suspect began again with each file and pull](the-wait-for-a-suspect-began-again.md)
- [A refused publish left its files open](a-refused-publish-left-its-files-open.md)
- [One failing repository hid the rest of an organisation](a-failing-repository-hid-an-organisation.md)
- [A gated repository made an order ignore its interval](a-gated-repository-defeated-the-interval.md)
- [A restarted driver accepted another model at a mounted path](a-restarted-driver-accepted-another-model.md)
- [A restored private hold was closed to its user](a-restored-private-hold-was-closed-to-its-user.md)
- [A slow watcher never printed again](a-slow-watcher-never-printed-again.md)
- [A suspended job stopped every other command](a-suspended-job-stopped-other-commands.md)
- [A volume of a busy name never mounted](a-volume-of-a-busy-name-never-mounted.md)
- [A slow machine finished no version of an order](an-order-finished-no-version.md)
- [An order kept the older of two versions](an-order-kept-the-older-stand-in.md)
- [An organisation's order let go of a repository's only version](an-organisations-order-dropped-the-only-version.md)
- [What `watch` fetched was not remembered under its branch](watch-forgot-its-branch.md)
- [`watch` gave a slow reader an unpublished tag](watch-gave-a-slow-reader-an-unpublished-tag.md)
- [`watch` left out tags after a pause](watch-left-out-tags-after-a-pause.md)
- [`watch` left out tags after a restore](watch-left-out-tags-after-a-restore.md)
- [`watch` printed another tag of the same content](watch-printed-another-tag.md)
- [`watch --skip` waited for a lost tag](watch-waited-for-a-lost-tag.md)
- [`watch` went back on a doubtful answer](watch-went-back-on-a-doubtful-answer.md)
- [An outage failed pulls into a shared cache](an-outage-failed-pulls-into-a-shared-cache.md)
- [A quick rolling restart stopped publishing](a-quick-rolling-restart-stopped-publishing.md)
- [A publish in a site that was not founded kept its room](a-refused-publish-kept-its-room.md)
- [A site denied what a machine added after its goodbye](an-addition-after-a-goodbye-was-denied.md)
- [A half-upgraded site that disagreed on a tag](a-half-upgraded-site-that-disagreed.md)
- [A long list of files never left its machine](a-long-list-of-files-never-left-its-machine.md)
- [A pause threw away the origin's answer](a-pause-threw-away-the-origins-answer.md)
- [A paused fetcher passed the origin bound](a-paused-fetcher-passed-the-bound.md)
- [Another site named only three suppliers](another-site-named-only-three-suppliers.md)
- [One broken link hid two sites from each other](one-broken-link-hid-two-sites.md)
- [One stray machine hid its site](one-stray-machine-hid-its-site.md)
- [Repairs and comparisons ignored the rates](side-reads-ignored-the-rates.md)
- [A folder of identical files could not be added](a-folder-of-identical-files-could-not-be-added.md)
- [An old suspicion cost a copy](an-old-suspicion-cost-a-copy.md)
- [A dead filesystem was mounted again](a-dead-filesystem-was-mounted-again.md)
- [A start that meant two private additions](a-start-that-meant-two-private-additions.md)
- [Three failures of a full run](three-failures-of-a-full-run.md)
- [A commit that was asked for early was withheld](a-commit-asked-for-early-was-withheld.md)
- [An outvoted refusal opened a private repository](an-outvoted-refusal-opened-a-private-repository.md)
- [Two comparisons stopped all other downloads](two-comparisons-stopped-all-downloads.md)
- [A made-up ETag of one part](a-made-up-etag-of-one-part.md)
- [A URL that was always dated now](a-url-that-was-always-dated-now.md)
- [A piece could complete a file before its version was checked](a-piece-before-its-version-check.md)
- [A paused source stalled a healthy one](a-paused-source-stalled-a-healthy-one.md)
- [A registry could name an internal server](a-registry-that-named-an-internal-server.md)
- [A secret in a query left its file public](a-secret-query-left-its-file-public.md)
- [Uploads that a store does show](uploads-that-a-store-does-show.md)
- [An addition for a URL cost a copy](an-addition-for-a-url-cost-a-copy.md)
- [A whole download ran past its last needed piece](a-whole-download-that-ran-on.md)
- [A capped machine held its site's download](a-capped-machine-held-a-download.md)
- [An origin that was slow to begin](an-origin-that-was-slow-to-begin.md)
- [A checksum of plainly uneven parts went unused](plainly-uneven-parts.md)
- [Kettle's own allow list closed a public artifact](an-allow-list-closed-a-public-artifact.md)
- [A handover threw away the only download](a-handover-threw-away-a-download.md)
- [A short outage hid an upload](a-short-outage-hid-an-upload.md)
- [A refused second read gave a mix](a-refused-second-read-gave-a-mix.md)
- [A server that refuses by hanging up](a-server-that-refuses-by-hanging-up.md)
- [Two graces cost two copies](two-graces-cost-two-copies.md)
- [A handover passed the origin bound](a-handover-passed-the-origin-bound.md)
- [A version check waited for its own response](a-version-check-inside-an-open-response.md)
- [A second read threw away the file of a spent link](a-second-read-spent-a-link.md)
- [A finished prefix waited for a leftover upload](a-prefix-waited-for-a-leftover-upload.md)
- [Other ways to refuse a missing secret](other-ways-to-refuse-a-missing-secret.md)
- [A secret query had no grace](a-secret-query-had-no-grace.md)
- [A new key for uneven parts got honest holders shunned](a-new-key-for-uneven-parts.md)
- [An audit that spoiled a mended file](an-audit-that-spoiled-a-mended-file.md)
- [Two equal reads of a half-written file](two-equal-reads-of-a-half-written-file.md)
- [An empty folder hid a repository](an-empty-folder-hid-a-repository.md)
- [Two contents had one version](two-contents-had-one-version.md)
- [A repeated removal ended an earlier addition](a-repeated-removal-ended-an-earlier-addition.md)
- [Verify skipped the equal files of a hold](verify-skipped-the-equal-files-of-a-hold.md)
- [A voter with a full disk was dropped](a-full-voter-was-dropped.md)
- [A volume needed room for its record](a-volume-needed-room-for-its-record.md)
- [A waiting volume mounts a withdrawn tag](a-waiting-volume-mounts-a-withdrawn-tag.md)
- [An overtaken version took the room of the newest](an-overtaken-prefetch-took-the-room.md)
- [A paused lease of a whole file stopped that file](a-paused-whole-file-lease-stopped-a-file.md)
- [An order did not keep a held model](an-order-did-not-keep-a-held-model.md)
- [A former leader that nobody would elect](a-former-leader-that-nobody-would-elect.md)
- [A publish refused a link whose files it excluded](a-link-whose-files-were-excluded.md)
- [The start of a hub release's identifier was refused as private](a-public-start-that-passed-for-private.md)
- [A volume mounted a tag that was retired, and then withdrawn](a-tag-that-was-retired-and-withdrawn.md)
- [An ordered identifier stopped every drain](an-order-that-stopped-every-drain.md)
- [An order was met while a save could destroy its model](an-order-that-was-met-at-risk.md)
- [An unknown commit in a cache passed for the later one](an-unknown-commit-passed-for-the-later.md)
- [An empty `--revision` or `--data` was dropped](more-empty-values.md)
- [Orders that were given together passed their limit](one-order-too-many.md)
- [Removing a file ended the addition of its folder](one-record-for-a-file-and-its-folder.md)
- [Python's `hold` and `watch` left their commands running](orphans-of-a-killed-python.md)
- [A response fell silent while its holder was away](a-response-that-fell-silent.md)
- [A stall between two chunks left no copy](a-stall-between-two-chunks.md)
- [A holder's false piece hashes](false-piece-hashes-of-a-holder.md)
- [Six readers of a small part fetched the whole file](six-readers-of-a-small-part.md)
- [Two calls failed for a published name](the-history-of-a-published-name.md)
- [Three more resumes joined two versions](three-more-joined-resumes.md)
- [A fault came too late to strike](a-fault-that-came-too-late.md)
- [Another hub's commit was remembered for the site](a-name-that-leads-elsewhere-in-an-outage.md)
- [The next page led out of TLS](a-next-page-that-left-tls.md)
- [A proxy that blocked the whole hub closed a repository](a-proxy-that-blocks-the-whole-hub.md)
- [`rm --all` exited 0 while a machine was rebooting](a-command-that-excused-a-reboot.md)
- [Python's `pull` gave links where it promised a copy](a-copy-that-was-a-link.md)
- [A job that its cgroup froze stopped every other command](a-frozen-job-stopped-other-commands.md)
- [The promises excused a kill for the last second of pieces](a-promise-that-excused-a-kill.md)
- [One of two pulls through a small store exited 6](pulls-that-did-not-take-turns.md)
- [Refusals of the store that stay](refusals-of-the-store-that-stay.md)
- [Two hung files stopped the checks of all large files](two-hung-files-stopped-all-checks.md)
- [A download that outlasted its tag](a-download-that-outlasted-its-tag.md)
- [A drain to one voter stopped all reads](a-drain-to-one-voter-stopped-all-reads.md)
- [A publish passed over a rack that was restarting](a-publish-passed-over-a-rack-that-was-restarting.md)
- [A site left out an order that its wiped seeds had confirmed](a-site-left-out-an-order-of-its-wiped-seeds.md)
- [Retiring many tags stopped publishing](retiring-many-tags-stopped-publishing.md)
- [Three snapshots of twelve hid a tag](three-snapshots-of-twelve-hid-a-tag.md)
- [A job leaves `main` at its own commit in a lasting cache](a-job-that-rewrites-main.md)
- [A job waited for the hub although its files were held](a-job-without-its-token.md)
- [A pin of many versions locked the store for minutes](a-pin-of-many-versions.md)
- [After a reboot, a pod lost its release or got another](a-pod-that-lost-its-release-at-a-reboot.md)
- [`rm ID --all` left the weights on machines with part of the release](a-removal-that-missed-parts.md)
- [`pin` failed for a single file under an order](an-ordered-file-under-two-titles.md)
- [A commit that nobody could name cost a copy](a-commit-that-nobody-could-name.md)
- [The endpoint listed a Xet hash as a git hash](a-xet-hash-listed-as-a-git-hash.md)
- [What stays open in access and at the endpoint](what-stays-open-in-access.md)
- [Doctor passed a file that the next start refused](a-file-that-doctor-did-not-read.md)
- [A host that had moved failed its commands](a-host-at-two-addresses.md)
- [A restart of the site forgot a machine that was off](a-machine-that-a-restart-forgot.md)
- [Doctor passed a machine that had missed a change of keys](a-stranger-that-doctor-forgot.md)
- [The log missed commands from other machines that failed](commands-that-the-log-missed.md)
- [A secession went on after its machines were back](a-secession-that-never-ended.md)
- [Each late survivor began its group's wait again](a-survivor-that-came-late.md)
- [On busy cores, every member became a coordinator](an-election-on-busy-cores.md)
- [Breaches of the origin bound that stay](breaches-that-stay.md)
- [A new coordinator trusted a site with a wrong mirror again](distrust-that-ended-with-a-coordinator.md)
- [The simulation charged messages by their size in memory](messages-at-their-real-size.md)
- [Survivors that had just joined never found each other](survivors-that-had-just-joined.md)
- [A hub behind a login was open in an outage](a-hub-behind-a-login.md)
- [A resume across an upgrade joined two versions](a-resume-across-an-upgrade.md)
- [A copy of a voter could not be drained](a-copy-of-a-voter-could-not-be-drained.md)
- [A drain hung while 0.2.0 led the voters](a-drain-hung-under-an-earlier-leader.md)
- [A keeper repeated an old disk error](a-keeper-repeated-an-old-disk-error.md)
- [A keeper's record made no room](a-keepers-record-made-no-room.md)
- [A tag of 64 digits gave an empty snapshot](a-tag-of-64-digits.md)
- [Cache starved the table of names](cache-starved-the-table-of-names.md)
- [Full voters that had restarted took no unpublish](full-voters-that-restarted-took-no-unpublish.md)
- [One backup stopped a rebuilt site](one-backup-stopped-a-rebuilt-site.md)
- [Recruits that could not promise stopped a repair](recruits-that-could-not-promise-stopped-repair.md)
- [Two alarms of the recorded check](two-alarms-of-the-recorded-check.md)
- [What the trials excused, and what they blamed wrongly](what-the-trials-excused.md)
- [The next coordinator forgot a drain](a-drain-that-was-forgotten.md)
- [Drained machines still counted for the majority](drained-machines-still-counted.md)
- [A restore without hard links doubled the store](a-restore-that-doubled-the-store.md)
- [After a reboot, a large volume of a retired tag never mounted](a-retired-tag-that-outlasted-a-call.md)
- [A volume of a signed URL without an ETag never mounted](a-signed-url-that-never-mounted.md)
- [`doctor` failed the disk of a machine with a large catalog](doctor-failed-a-large-catalog.md)
- [A publish failed for a disk that had recovered](a-publish-failed-for-a-disk-that-had-recovered.md)
- [A restored machine left its old address on the register](a-restored-machine-left-its-old-address.md)
- [Files that parts shared were counted many times](shared-files-of-parts-counted-many-times.md)
- [A drain that was undone behind a cut](a-drain-that-was-undone-behind-a-cut.md)
- [An order evicted an older version to copy a held one](a-copy-that-evicted-an-ordered-version.md)
- [An order for one file of several lost its identifier](an-order-for-one-file-of-several.md)
- [Two gaps in a drain under an order](two-gaps-in-a-drain-under-an-order.md)
- [A holder's pause cut a download that had no room](a-pause-that-cut-a-download.md)
- [A machine that had joined another site failed `pin --all`](a-machine-that-joined-another-site.md)
- [An ordered file lost the listing of its commit](an-ordered-file-lost-its-commit.md)
- [A whole site still took itself for split](a-reunion-that-never-ended.md)
- [Drained machines were the majority for their own undo](drained-machines-that-undid-their-own-drain.md)
- [A relief outlasted the undoing of its drain](a-relief-that-outlasted-an-undo.md)
- [A job within a job gave the latest tag of a name that the outer one held](a-job-within-a-job.md)
- [Three waivers of the trials' judge were too wide](three-waivers-that-were-too-wide.md)
- [An order was left out just as a cut healed](an-order-left-out-as-a-cut-healed.md)
- [`unpin ID --all` unpinned a fork](an-identifier-that-meant-a-fork.md)
- [A file that passed through in two goes missed its digest](a-file-that-passed-through-in-two-goes.md)
- [A commit with only a card opened a gated repository](a-card-that-opened-a-gate.md)
- [A squashed repository lent no files](a-squashed-lender.md)
- [A drain trusted an old hash](a-drain-trusted-an-old-hash.md)
- [A publish passed over a full rack](a-publish-passed-over-a-full-rack.md)
- [A third part that disagreed waited until its timeout](a-third-part-that-disagreed.md)
- [Both copies were on another site's spot machines](copies-on-another-sites-spot-machines.md)
- [Two full keepers were never repaired](two-full-keepers-were-never-repaired.md)
- [A keeper had no room just after an unpublish](no-room-just-after-an-unpublish.md)
- [A query hid the start of an identifier](a-query-hid-the-start-of-an-identifier.md)
- [A URL with and without its digest costs two copies](a-url-with-and-without-its-digest.md)
- [A job that changed its user could not open its cache](a-job-that-changed-its-user.md)
- [One slow reader kept the room of the next step](a-slow-reader-kept-the-next-steps-room.md)
- [A worker that outlived its launcher got another commit](a-worker-that-lost-its-jobs-names.md)
- [A file that was added with its URL did not serve that URL in an outage](an-added-url-in-an-outage.md)
- [`lost-pins` outlasted the conversion that had needed it](lost-pins-that-outlasted-a-conversion.md)
- [`watch` refused a repository's URL](watch-refused-a-hub-url.md)
- [`doctor` took root's rights for the daemon's](a-doctor-with-roots-rights.md)
- [A start let go of the last copy that an order kept](an-ordered-copy-that-a-start-let-go.md)
- [An upgrade without the store's disk turned additions into cache](an-upgrade-without-the-stores-disk.md)
- [A machine in another site stayed on its old site's register](a-machine-in-another-site-stayed-on-the-register.md)
- [An overwritten disk stayed on the register](an-overwritten-disk-stayed-on-the-register.md)
- [A publisher had every file, and could not take over](a-publisher-without-its-listing.md)
- [`rm --all` passed over a machine whose drain had been refused](a-refused-drain-excused-a-machine.md)
- [`unkeep NAME` left the order for `NAME@latest`](unkeep-missed-the-latest-tag.md)
- [A lease that was overtaken cost a second copy](a-lease-that-was-overtaken.md)
- [A repair took pieces from another site while the origin worked](a-repair-that-crossed-between-sites.md)
- [A voter took eleven seconds to stop](a-stop-of-eleven-seconds.md)
- [Spot machines that vanished held up small files for a minute](spot-machines-took-small-files-with-them.md)
- [A squash hid a public identifier](a-squash-hid-a-public-identifier.md)
- [The last drain of a site gave no way out](the-last-drain-of-a-site-gave-no-way-out.md)
- [`quota = 1.5` was taken for one byte](a-quota-of-a-byte-and-a-half.md)
- [A machine with the wrong key advised giving up its site](a-wrong-key-advised-give-up.md)
- [Pulls waited for a silent machine that had nothing](leases-that-were-never-sent.md)
- [Two waits that keep the origin bound](waits-that-keep-the-bound.md)
- [Four alarms in 216 trials](alarms-of-216-trials.md)
- [A drained machine published a part](a-drained-machine-published-a-part.md)
- [A slow disk cost a publish its second rack](a-slow-disk-cost-a-publish-its-second-rack.md)
- [A machine with the wrong key gave up its site](a-wrong-key-gave-up-its-site.md)
- [Pictures that need only a login opened a gate](pictures-that-need-only-a-login.md)
- [A job died of an interrupt that its caller ignored](a-background-job-died-of-an-interrupt.md)
- [A job that outlived its launcher could not load what that one held](a-job-that-outlived-its-launcher.md)
- [A caching proxy gave a file that had been replaced](a-caching-proxy-gave-a-replaced-file.md)
- [A pull used another command's proxy](a-pull-used-another-commands-proxy.md)
- [A signal to every process ended Python's hold](a-signal-to-every-process-ended-a-hold.md)
- [The hub's client uploaded a folder without its new weights](an-upload-kept-the-old-weights.md)
- [A publish that had lost its tag was kept for ever](a-publish-that-lost-its-tag-was-kept.md)
- [A HEAD counted as the right to read](a-head-counted-as-the-right-to-read.md)
- [One failed read chose a folder's format](a-failed-read-chose-the-format.md)
- [With a relative TMPDIR, a job that changed its folder lost its commit](a-relative-tmpdir-in-a-job.md)
- [A site's last machine took its changes along](a-sites-last-machine-took-its-changes-along.md)
- [A dead rack sent each publish to another site](a-dead-rack-sent-each-publish-to-another-site.md)
- [A drained machine hid that the rest were full](a-drained-machine-hid-that-the-rest-were-full.md)
- [A proxy spoke for a store and a token service](a-proxy-spoke-for-a-store-and-a-token-service.md)
- [A proxy's page went to the whole site](a-proxys-page-went-to-the-whole-site.md)
- [A repository that turned private during a pull cost a second copy](a-repository-that-closed-during-a-pull.md)
- [Another program could take the room of a file that had begun](a-begun-file-lost-its-room.md)
- [A folder of many identical files could fail with exit 7](identical-files-failed-an-addition.md)
- [An import under way cost a public download a copy](an-import-under-way-cost-a-public-download-a-copy.md)
- [A login that was picked at random](a-login-that-was-picked-at-random.md)
- [A retired step that was thrown away at its first wait](a-retired-step-that-was-thrown-away-at-its-first-wait.md)
- [A volume that dropped its patterns](a-volume-that-dropped-its-patterns.md)
- [A clone took its stopped original off the register](a-clone-struck-its-original.md)
- [A site forgot a drained machine, which then took an addition](a-drained-machine-was-forgotten.md)
- [`doctor` missed another site's stopped machines](doctor-missed-another-sites-stopped-machines.md)
- [Timeouts that blamed a list of files](timeouts-that-blamed-a-list-of-files.md)
- [Two drained voters were told to stop each other](two-drained-voters-were-told-to-stop.md)
- [A part named two keepers of one rack](a-part-named-two-keepers-of-one-rack.md)
- [A publish sent its list of files for ever](a-publish-sent-its-list-for-ever.md)
- [A drain waited for a site that only pulls](a-drain-waited-for-a-site-that-only-pulls.md)
- [A URL with a query waited twice in an outage](a-url-with-a-query-waited-twice.md)
- [Pictures had no grace after a refusal](pictures-had-no-grace-after-a-refusal.md): still open; the fix widened a leak, and was undone.
- [The origin rate missed a whole response](the-origin-rate-missed-a-whole-response.md)
- [A drained site counted as having saved a change](a-drained-site-counted-as-saving-a-change.md)
- [An old grant for pictures opens the weights](an-old-grant-for-pictures-opens-the-weights.md): still open; it looks like a true reader's.

## storage and delivery

- [Unreadable is not wrong](unreadable-is-not-wrong.md): a few seconds of read errors erased the last copy of a release.
- [One failed open](one-failed-open.md): a stored file stayed hidden until a restart.
- [A read-only keeper](a-read-only-keeper.md): serving needed a writable disk.
- [A repair without room](a-repair-without-room.md): one bad piece on a full disk made a file unobtainable.
- [An addition over the quota](an-addition-over-the-quota.md): `add` exited 0, emptied the store, and was then evicted itself.
- [A lost ledger and a bad piece](a-lost-ledger-and-a-bad-piece.md): a keeper gave up its good pieces.
- [gc, and a file that cannot be read](gc-and-a-file-that-cannot-be-read.md): it was taken for an abandoned download.
- [An addition on a full disk](an-addition-on-a-full-disk.md): `add` made no room.
- [No room for a ledger](no-room-for-a-ledger.md): a file that just fitted exited 6, beside files that could be evicted.
- [A volume that was ready long ago](a-volume-that-was-ready-long-ago.md): it was mounted for a token that had been revoked meanwhile.
- [Pruning across folders](pruning-across-folders.md): `--prune` deleted what another pull had delivered too.
- [A single file before its release](a-single-file-before-its-release.md): `--prune` deleted a file that had been pulled singly first.
- [Pruning a later revision](pruning-a-later-revision.md): an answer from memory pruned a folder, and an old job pruned a cache.
- [A pull that was overtaken](a-pull-that-was-overtaken.md): open: `--prune` leaves its files, and does not name them.
- [A stamp on a wrong file](a-stamp-on-a-wrong-file.md): it outlasted the node's own wrong copy.
- [A suspended embedded node](a-suspended-embedded-node.md): other pulls waited, and did not say for what.
- [The hub's notes in a bucket](the-hubs-notes-in-a-bucket.md): they made a prefix impossible to pull.
- [A disk that is out of inodes](a-disk-that-is-out-of-inodes.md): every pull exited 6, and nothing was evicted.
- [A backup without its modes](a-backup-without-its-modes.md): any user could read private weights.
- [Names that the store denied](names-that-the-store-denied.md): `pin` and `rm` did not know names that `pull` took.
- [An addition that passed the quota](an-addition-that-passed-the-quota.md): it was stored first, and evicted for afterwards.
- [A published file under another name](a-published-file-under-another-name.md): its copy was not found once the keepers were lost.
- [An addition's only listing](an-additions-only-listing.md): one flipped bit made its identifier unknown.
- [A download beside a pin](a-download-beside-a-pin.md): `verify` called it damaged.
- [A publish that evicts in vain](a-publish-that-evicts-in-vain.md): it emptied the store, and then exited 6.
- [A publish that evicted and then waited](a-publish-that-evicted-and-then-waited.md): with no second machine, it cost a last copy for nothing.
- [Two publishes for one room](two-publishes-for-one-room.md): a yes to a publish that must evict reserves that room.
- [A second copy in a publisher's room](a-second-copy-in-a-publishers-room.md): open: it takes the room that a publish has evicted for.
- [A yes to many small files](a-yes-to-many-small-files.md): open: a nearly full keeper then refuses them.
- [A private addition that evicted in vain](a-private-addition-that-evicted-in-vain.md): it was refused only once its files were stored.
- [Additions that evict each other](additions-that-evict-each-other.md): all exited 0, and one was left.
- [A folder of many files](a-folder-of-many-files.md): `add` and `publish` ran out of descriptors.
- [Room for a file that never comes](room-for-a-file-that-never-comes.md): a pull with no source evicted a last copy.
- [Root saves over a pin](root-saves-over-a-pin.md): root's deliveries shared an inode with each other, with holds and with pins.
- [Root writes through another user's link](root-writes-through-another-users-link.md): that still reached pins and holds.
- [One link for each inode](one-link-for-each-inode.md): root's write to one user's pull reached other users' pulls.
- [Private weights in a team's folder](private-weights-in-a-teams-folder.md): one user's pull took them away from another.
- [A copy over a link](a-copy-over-a-link.md): pulls that started together copied over each other's link, and a second delivery made no room.
- [Every delivery is hashed](every-delivery-is-hashed.md): decay and writes through a mapping were delivered as verified.
- [What `verify` says](what-verify-says.md): it passed a pinned file with a bad piece, and raised false alarms.
- [`verify` on an empty keeper](verify-on-an-empty-keeper.md): it passed a kept release whose weights were gone.
- [Placed and forgotten](placed-and-forgotten.md): a pull never looked again at the files that it had placed.
- [A pull and a power cut](a-pull-and-a-power-cut.md): a folder's name that failed to sync, and a stamp that outlived an edit.
- [Litter of a killed pull](litter-of-a-killed-pull.md): a full-size temporary file stayed in the folder for good.
- [An unmount that hung](an-unmount-that-hung.md): a test's FUSE mount lived on in other mount namespaces.
- [Evicting in vain](evicting-in-vain.md): a release of many files that could not fit emptied the store first.
- [After the last check](after-the-last-check.md): why a write or decay just before exit 0 cannot be noticed.

## holds, jobs and packages

- [No build for macOS](no-build-for-macos.md): a call that only Linux has was in a file for every system.
- [A volume without its record](a-volume-without-its-record.md): a hold's record is kept twice, and the table of mounts makes up for its loss.
- [A path without its record](a-path-without-its-record.md): a hold has a record from the start, so one that is missing has been lost.
- [Holds on a full disk](holds-on-a-full-disk.md): a hold makes room for its own record, ends without any, and does not block its own pod.
- [Workers of a killed job](workers-of-a-killed-job.md): a guard between `run` and the command keeps the holds until the job's last process has ended.
- [`run` and its guard, killed together](run-and-its-guard-killed-together.md): a note in the lock, and a keyring, tell whether a worker has survived.
- [A worker with a login of its own](a-worker-with-its-own-login.md): the guard also notes the IDs of its processes.
- [A hold and a step of the clock](a-hold-and-a-step-of-the-clock.md): a hold's time is measured by the machine's uptime.
- [A stranger in a hold](a-stranger-in-a-hold.md): a folder to which root has added a file is not given out again.
- [Pruning without a digest](pruning-without-a-digest.md): `--prune` left an S3 object's old shards, and called them modified.
- [One name, two commits in a job](one-name-two-commits-in-a-job.md): later targets, and kettle commands in the job, get the held commit.
- [Another spelling in a job's cache](another-spelling-in-a-jobs-cache.md): it led to the user's own, older commit.
- [A hold that ignored its files](a-hold-that-ignored-its-files.md): `path` of a repository's folder dropped the files that were named.
- [A held file by its base name](a-held-file-by-its-base-name.md): open: `path` refuses a name that `pull` takes.
- [A timeout after a job's pull](a-timeout-after-a-jobs-pull.md): `run` exited 1, as if its command had failed.
- [A branch squashed twice](a-branch-squashed-twice.md): a pull called a branch unknown because its commits kept being dropped.
- [No room where there was](no-room-where-there-was.md): a filesystem without a size, and a blob that was counted twice.
- [Pruning a file of two repositories](pruning-a-file-of-two-repositories.md): `--prune` deleted a file that another repository's pull had delivered too.
- [Two listings of one identifier](two-listings-of-one-identifier.md): a pull by identifier failed after a restart, if another listing answered.
- [An interrupt that was swallowed](an-interrupt-that-was-swallowed.md): on a terminal, `kill -INT` of `run` did not reach the job.
- [A cache that went back](a-cache-that-went-back.md): a pull replaces a ref only with an answer that is newer than the ref.
- [A squatted endpoint](a-squatted-endpoint.md): systemd keeps the endpoint's port, and a daemon without it is not ready.
- [A reload with a wrong address](a-reload-with-a-wrong-address.md): a new `listen` is tried before the running node is ended for it.
- [Another pull's hub](another-pulls-hub.md): an embedded node serves only commands that have its hub.
- [A unit that assumed too much](a-unit-that-assumed-too-much.md): what the packages got wrong under a real systemd.
- [False statements in the guides](false-statements.md): where the program did not do what a page said.

## pins, origins and the endpoint

- [A pin keeps its listing](a-pin-keeps-its-listing.md): a pinned release could not be pulled once the catalog had lost its list of files.
- [A pin behind the hub's listing](a-pin-behind-the-hubs-listing.md): in an outage, a pinned addition could not be pulled by its identifier.
- [Damaged pins](damaged-pins.md): the advice to delete the record and pin again let the only copy be evicted.
- [A pin without its files](a-pin-without-its-files.md): `pin` exited 0 for a release whose weights had been evicted.
- [An interrupted `unpin`](an-interrupted-unpin.md): it ran after a later `pin`, when the daemon woke.
- [A hang-up that a child hid](a-hang-up-that-a-child-hid.md): a caller shuts its socket down, since a child may share it.
- [A pin that asked too much](a-pin-that-asked-too-much.md): a published release that was pulled in part could not be pinned.
- [The identifier of a part](the-identifier-of-a-part.md): `pin` denied an identifier that a pull had just printed.
- [No inode for the socket](no-inode-for-the-socket.md): a killed daemon could not start, so nothing could free the disk.
- [No socket on a full XFS](no-socket-on-a-full-xfs.md): the daemon did not start, and only it could free the disk.
- [Unpinning on a full disk](unpinning-on-a-full-disk.md): `unpin` needed room, so a disk full of pins could not be relieved.
- [An addition that nobody can pull](an-addition-nobody-can-pull.md): `add` exited 0 although its list of files had not been saved.
- [An addition that was published](an-addition-that-was-published.md): `unpublish` removed an earlier `add` of the same folder.
- [A pulled addition that was published](a-pulled-addition-that-was-published.md): `unpublish` removed a keeper's earlier copy.
- [A rollback into an addition](a-rollback-into-an-addition.md): open: the files are there, and their list is not.
- [A disk error under another name](a-disk-error-under-another-name.md): `publish` and `add` blamed the arguments, or a change.
- [Adding a folder that changes](adding-a-folder-that-changes.md): `add` gave an identifier to a mix of two states.
- [A name that the identifier does not bind](a-name-that-is-not-bound.md): another user could choose which file a pull by identifier replaced.
- [A backlog of listings](a-backlog-of-listings.md): thousands of requests to the endpoint each queued two saves of the whole listing.
- [A header from a stranger](a-header-from-a-stranger.md): the endpoint sent a file's first piece before it was proven.
- [Ranges of a file that grew](ranges-of-a-file-that-grew.md): a client completed an old version with a range from the middle of a longer one.
- [A job's list of branches](a-jobs-refs.md): a client under `run` that started from `refs` got the hub's newest commit.
- [The origin's checksums](checksums-of-the-origin.md): a bit that flipped on its way from S3 was delivered, although the store gave a CRC and an MD5.
- [A sign-in page for weights](a-page-for-weights.md): a static page that was served in ranges passed for the file.
- [A download is progress](a-download-is-progress.md): one 503 gave the old version of a URL while the new one was arriving.
- [A URL that was withdrawn](a-url-that-was-withdrawn.md): memory overruled a server that answered 404 or 410.
- [Versions of a URL](versions-of-a-url.md): five ways in which a URL gave a stale, mixed or partial file.
- [A gated repository's card](a-gated-card.md): a gated repository whose largest file was its README was open to all.
- [Listings that go stale](listings-that-go-stale.md): pulls waited for ever that a fresh pull would have finished.
- [The fourth expiry](the-fourth-expiry.md): a long pull ended when its AWS credentials expired for the fourth time.
- [A flipped bit without a checksum](a-flip-without-a-checksum.md): why it cannot be noticed within the origin bound.
- [A user's share of the daemon](a-users-share.md): any user could end the daemon in seconds, or fill its memory.
- [Web pages and the metrics port](pages-and-the-metrics-port.md): `--metrics` lacked the guard that the endpoint has.
- [A slow source](a-slow-source.md): one slow URL starved the pulls from a fast hub.
- [A slow response without ranges](a-slow-response-without-ranges.md): a download that could not be resumed was begun again every minute.
- [A folder that never was](a-folder-that-never-was.md): a prefix in S3 is listed again after its objects have been described.
- [Servers that cost more copies](servers-that-cost-more-copies.md): open: with no ETag or no ranges, the origin bound cannot be kept.
- [An answer that came too late](an-answer-that-came-too-late.md): open: a request that is given up before its headers is not charged.
- [The second name of a commit](the-second-name-of-a-commit.md): the endpoint saves every name that led to a file.
- [A download by a minority](a-download-by-a-minority.md): open: a URL without an ETag does not wait for the site, and a cure was undone.
- [A removal that passed for an outage](a-removal-that-passed-for-an-outage.md): memory does not stand in for an origin that is being written to.
- [A download that was dated by its end](a-download-that-was-dated-by-its-end.md): a late pull shares a download only if the URL is shown to be unchanged.
- [A neighbour's full disk](a-neighbours-full-disk.md): one machine's lack of room failed another's pull of a URL without an ETag.
- [Servers that never gave their file](servers-that-never-gave-their-file.md): the checks of a URL's version failed on rate limits and mirrors.
- [A silent asker as agent](a-silent-asker-as-agent.md): a paused machine held up every pull of a URL.
- [A stall after a signature expired](a-stall-after-a-signature-expired.md): a node hung up on responses that it could not ask for again.
- [A restart during a URL without an ETag](a-restart-without-an-etag.md): a pull that lost its daemon downloaded the file again, beside a live holder.
- [A request that waited out a pause](a-request-that-waited-out-a-pause.md): a read whose deadline has passed has a last look.
- [A first part from elsewhere](a-first-part-from-elsewhere.md): the fleet is asked whether a branch had another version, before a resume.
- [A part of a later version](a-part-of-a-later-version.md): a resume that began elsewhere is judged by later versions too.
- [A search that a machine missed](a-search-that-a-machine-missed.md): only a no from everybody lets the next resume skip the search.
- [A resume behind a redirect](a-resume-behind-a-redirect.md): ranges at the commit that a branch leads to count as asked by the branch.
- [A resume that looked new](a-resume-that-looked-new.md): a plain GET, or one for the first byte, no longer passes for a new download.
- [A resume under another token](a-resume-under-another-token.md): a private download is also recorded without its token.
- [A new download that could not go on](a-new-download-that-could-not-go-on.md): a client that has asked for every byte may ask for any again.
- [A first byte that was refused](a-first-byte-that-was-refused.md): a head that can complete no other version is sent.
- [A comparison for every machine](a-comparison-for-every-machine.md): the machines that add one file for a URL share its comparison.
- [A pin that newcomers missed](a-pin-that-newcomers-missed.md): pins are announced again and again.
- [Two meanings of a branch](two-meanings-of-a-branch.md): with the API's quota spent, a listing agrees with the resolver.
- [Two writes in one second](two-writes-in-one-second.md): the ETag of a file that has just been written is asked for again.
- [A tree of a pull request](a-tree-of-a-pull-request.md): `tree/refs/pr/1` names one revision.
- [A part that hid a whole](a-part-that-hid-a-whole.md): a pinned commit that is whole outranks a newer part.
- [Room that another took](room-that-another-took.md): a download without an ETag makes room again.
- [No room for a page](no-room-for-a-page.md): the endpoint evicts to record a download.
- [A page with nothing to evict](a-page-with-nothing-to-evict.md): open: a pinned file gets 507 by its branch on a full disk.
- [An ETag for each server](an-etag-for-each-server.md): a URL that goes back to an ETag is downloaded whole.
- [A busy metadata service](a-busy-metadata-service.md): a 429 from an instance's service is no lack of a role.
- [A server that counts requests](a-server-that-counts-requests.md): small ranges crawl under a limit on requests.
- [A limit with no burst](a-limit-with-no-burst.md): open: a URL without an ETag never arrives.

## names and fleet commands

- [One copy counted twice](one-copy-counted-twice.md): a request now says which node it is for.
- [A publish that was not whole](a-publish-that-was-not-whole.md): skipped folders are named, and a file is read past its size.
- [A drain that ignored pins](a-drain-that-ignored-pins.md): it now fails, and names them.
- [A pin excused by a mirror](a-pin-excused-by-a-mirror.md): `drain` passed any pin whose files were published.
- [A namespace that peers refused](a-namespace-that-peers-refused.md): `--namespace Models` is now an error at start.
- [An unpublish from the past](an-unpublish-from-the-past.md): it now ends only the publishes that it has seen.
- [Going back a build](going-back-a-build.md): an earlier build used a newer data folder, and its `unpublish` was later undone.
- [A repair that went in circles](a-repair-that-went-in-circles.md): machines that were never asked come first.
- [Overtaken by a drain or an unpublish](overtaken-by-a-drain-or-an-unpublish.md): two false failures of `publish` and `pull`.
- [Relying on a decayed copy](relying-on-a-decayed-copy.md): a drain, a publish and a trim now wait for a fresh hash.
- [A hash that looked like a stall](a-hash-that-looked-like-a-stall.md): a publish of a large release never ended, and copied it to every machine.
- [Both copies in one rack](both-copies-in-one-rack.md): trimming now keeps two racks.
- [One commit for two names](one-commit-for-two-names.md): a single file's commit now covers its name.
- [A command from the past](a-command-from-the-past.md): a machine acts only on a recent stamp of its own clock.
- [A pin that outlasted its patience](a-pin-that-outlasted-its-patience.md): `pin --all` called a machine that was hashing silent.
- [Two sites of one name](two-sites-of-one-name.md): neither wiped seeds nor the site that they have left denies what the other has published.
- [The latest tag ends in mid-download](the-latest-tag-ends.md): a pull without a tag starts over.
- [A pull that left its own files behind](a-pull-that-left-its-own-files.md): it started over, and exited 0 with a mix of two commits.
- [Taking back a user's file](taking-back-a-users-file.md): a pull that started over removed a file that had been there before it.
- [A binding that nobody heard of](a-binding-that-nobody-heard-of.md): a binding is tentative until a majority has it and no rival.
- [The latest tag after a split](the-latest-tag-after-a-split.md): clocks order the tags that knew nothing of each other.
- [A disk from before the votes](a-disk-from-before-the-votes.md): its roster stands in for the electorate that it lacks.
- [Clones of one disk](clones-of-one-disk.md): a disk stands only for the last run that voted with it.
- [A registrar that cannot dial](a-registrar-that-cannot-dial.md): it polls its members over the links that they have opened.
- [Machines that are long away](machines-that-are-long-away.md): they keep an identifier from being unknown until they are back or given up.
- [No room while one restarts](no-room-while-one-restarts.md): "no room" needs an answer from every machine.
- [An identifier that is unpublished](an-identifier-that-is-unpublished.md): a pull of it that is left without a source ends.
- [A clean restart after a loss](a-clean-restart-after-a-loss.md): the last machine to leave drops a silent voter on names too.
- [Samples after a repository opens](samples-after-a-repository-opens.md): on a hub without identifiers they are needed, and a second can break the bound.
- [Votes on names](votes-on-names.md): a node that has restarted has no vote until it has caught up.
- [A publish in a minority](a-publish-in-a-minority.md): it now needs its site's majority.
- ["No" without asking](no-without-asking.md): a site or member that cannot be asked makes it a temporary failure.
- [A timeout applied twice](a-timeout-applied-twice.md): a prefetch's listing and files now share it.
- [A prefetch that missed a machine](a-prefetch-that-missed-a-machine.md): silent, restarting and lost machines now fail it.
- [Honest reports that peers refused](honest-reports-that-peers-refused.md): sizes and errors are cut to what a message may hold.
- [A listing behind a slow port](a-listing-behind-a-slow-port.md): a large message that is arriving is a sign of life.
- [A list that could not be read](a-list-that-could-not-be-read.md): a keeper reads a kept release's list again.
- [A shrunk site that never asked the hub](a-shrunk-site-that-never-asked-the-hub.md): names no longer apply `--bootstrap-expect` by themselves.

## access and lookups

- [The age of an answer](the-age-of-an-answer.md): a paused node gave an old commit, and used an old permission.
- [Half of an upload](half-of-an-upload.md): a pull from S3 shared a lookup that had begun before the upload ended.
- [A revoked token behind a gateway](a-revoked-token-behind-a-gateway.md): private memory now needs an outage of the whole site, or a recent yes.
- [An outage on demand](an-outage-on-demand.md): a local error counted as an outage, and any error renewed access.
- [A crowd of lookups](a-crowd-of-lookups.md): one spent token failed other users' pulls.
- [Lookups that never end](lookups-that-never-end.md): made-up tokens kept every place in the table of lookups.
- [Hanging up on lookups](hanging-up-on-lookups.md): requests that one user abandoned stopped the site.
- [Pulls that only keep a listing](pulls-that-only-keep-a-listing.md): one user's idle connections filled the daemon's memory.
- [A download is its own proof](a-download-is-its-own-proof.md): a URL without an ETag was refused if its file was private elsewhere.
- [A download through a takeover](a-download-through-a-takeover.md): a new coordinator downloaded a URL with no ETag a second time.
- [A name that changes hands](a-name-that-changes-hands.md): a freed name, or another store's bucket, inherited private files.
- [Tests that passed by their seeds](tests-that-passed-by-their-seeds.md): a new field in a message failed two simulated tests.
- [A log that failed open](a-log-that-failed-open.md): a damaged, old or lost log of access made private files public.
- [A proof with no way to the hub](a-proof-with-no-way-to-the-hub.md): one private pull stalled the public pulls that shared a small file with it.
- [An invalid token](an-invalid-token.md): a token that the hub had rejected opened its other repositories in an outage.
- [A token through a rotation](a-token-through-a-rotation.md): a change of the fleet key made nodes forget who was let in and who was refused.
- [An old commit in silence](an-old-commit-in-silence.md): four ways to get a commit that the branch had left.
- [A cut that passed for an outage](a-cut-that-passed-for-an-outage.md): memory answered a machine that reached the hub.
- [One machine's 403](one-machines-403.md): a refusal that a proxy could have given is no answer for the neighbours.
- [A history without its files](a-history-without-its-files.md): with no `_id`, the hub must show each token that it has a private file.
- [A refusal to a helper](a-refusal-to-a-helper.md): what the hub refuses a helper is recorded like any refusal.
- [Who is away](who-is-away.md): the list of absent machines records how each left, so no clean stop or move strands a site.
- [A copy of a data folder](a-copy-of-a-data-folder.md): backups and clones are told from their originals by their inodes.
- [The names of a pin](the-names-of-a-pin.md): it answers for the branches and tags that any machine has for its commit.
- [A pin that started first](a-pin-that-started-first.md): a daemon asks again for the names of its pins while its site forms.
- [A part beside its release](a-part-beside-its-release.md): both identifiers can be named.
- [A pin of one file](a-pin-of-one-file.md): open: `pin` and `rm` deny the identifier of a repository's file.
- [A file that joined a pin later](a-file-that-joined-a-pin-later.md): open: `verify` does not miss it.
- [A URL that was pinned by its identifier](a-url-pinned-by-its-identifier.md): such a pin answers for its address.
- [A pin that was handed over by one name](a-pin-handed-over-by-one-name.md): a new pin always asks for its other names.
- [A command that passed over a machine](a-command-that-passed-over-a-machine.md): one that has left its site is named.
- [A source that could not keep](a-source-that-could-not-keep.md): a machine that has a keeperless release, and no room, serves it to others.
- [A beaten binding that stayed](a-beaten-binding-that-stayed.md): the registrar ends a publish that has lost its tag.
- [An unpublish that failed in vain](an-unpublish-that-failed-in-vain.md): its exit code rests on the majority, and not on its own disk.
- [A voter that had moved](a-voter-that-had-moved.md): its old run leaves the electorate as its new one is admitted.
- [A late return that passed for a recovery](a-late-return-that-passed-for-a-recovery.md): an old lease says nothing of a hub that has begun to ignore ranges.
- [A give-up that took two](a-give-up-that-took-two.md): it now waits for a fresh count before it writes off seeds.
- [Recruits that stalled](recruits-that-stalled.md): one gives way, so that repair reaches a healthy machine.
- [Room that an ended publish kept](room-that-an-ended-publish-kept.md): an abandoned proposal, and files with two ended names.
- [Polls that read the catalog](polls-that-read-the-catalog.md): the search for keeperless releases no longer costs a site its majority.
- [A registrar behind a firewall](a-registrar-behind-a-firewall.md): a change that a member has missed outlasts its head count before it is confirmed.
- [An unpublish on one disk](an-unpublish-on-one-disk.md): it waits for a second, as a publish does.
- [A copy without its empty file](a-copy-without-its-empty-file.md): it counts as whole, for `drain` and for new keepers.
- [An unpublish as a cut heals](an-unpublish-as-a-cut-heals.md): it goes round again for each site that answers late.
- [A denial that outlived a publish](a-denial-that-outlived-a-publish.md): the endpoint keeps no refusal of a published name.
- [A drain that trusted one keeper](a-drain-that-trusted-one-keeper.md): a pulled release is handed over unless two machines keep it.
- [Two keepers with one flaw](two-keepers-with-one-flaw.md): open: `drain` hashes nothing if both say that they are whole.
- [A chair that was given up](a-chair-that-was-given-up.md): it wins a tie only after it has asked the other half.
- [A majority that was given up](a-majority-that-was-given-up.md): open: hung machines that wake together answer from their old tables.
- [A vote that a firewall took](a-vote-that-a-firewall-took.md): still open; a refusal counts as the end of a daemon.
- [The only voter lost its disk](the-only-voter-lost-its-disk.md): the site then waits for the machines that are away.
- [A pin that was away](a-pin-that-was-away.md): the refusal of a pinned name needs an answer from everybody.
- [Credentials that were only late](credentials-that-were-only-late.md): a failing service of AWS credentials is no refusal.
- [A file that lost its folder](a-file-that-lost-its-folder.md): a nested file's identifier leads back to the hub.
- [An old download under a new ETag](an-old-download-under-a-new-etag.md): `add --url` compares the file with the server's.
- [Deadlines that ignored progress](deadlines-that-ignored-progress.md): a slow origin gets the time that it needs, and a dead one does not.
- [An agent that woke and downloaded](an-agent-that-woke-and-downloaded.md): an agent asks before it downloads a URL without an ETag.
- [A digest that stopped an addition](a-digest-that-stopped-an-addition.md): listing a file privately no longer makes `add` refuse it.
- [A 404 to one token](a-404-to-one-token.md): it closes a repository to others only if they are refused too.
- [A dry run that downloaded](a-dry-run-that-downloaded.md): `--dry-run` takes only the headers of a URL without an ETag.
- [A pin that was not looked for](a-pin-that-was-not-looked-for.md): a pin stands in whatever the origin answers.
- [A pin by identifier had no proof](a-pin-by-identifier-without-proof.md): a pull by commit asked the refusing hub for a sample.
- [A token flag that was dropped](a-token-flag-that-was-dropped.md): `--token` now counts wherever `HF_TOKEN` does.
- [A resume that did not start over](a-resume-that-did-not-start-over.md): a resume that could join two versions is refused, also in a job.
- [A turn for each asker](a-turn-for-each-asker.md): one machine's failed lookup no longer speaks for the others.
- [Copies that hide an identifier](copies-that-hide-an-identifier.md): four deleted copies kept an added release from being pulled.
- [A private file added again](a-private-file-added-again.md): `add` made a file from `add --private` or a presigned URL public.
- [A costly header](a-costly-header.md): a file of 17 MiB took its holder to 27 GB of memory.
- [A lookalike base](a-lookalike-base.md): two crafted files got honest holders banned.
- [Refusals that nobody heard](refusals-that-nobody-heard.md): a slow hub said no, and memory went on saying yes.
- [A missing commit is no yes](a-missing-commit-is-no-yes.md): "no such revision" renewed anybody's access.
- [Who may declare an outage](who-may-declare-an-outage.md): a minority saw one that was not there, and a stranger hid one that was.
- [A public listing with a new date](a-public-listing-with-a-new-date.md): its owner's pull reopened a closed repository.
- [An answer to no token](an-answer-to-no-token.md): a second opinion was taken for a refusal of the token.
- [A wait with no reason](a-wait-with-no-reason.md): the second caller of a lookup was not told why it waited.
- [Known by its history](known-by-its-history.md): a freed name on a hub with no `_id`.
- [ETags that are no MD5](etags-that-are-no-md5.md): the check of a checksum shut some stores out.
- [What access cannot promise](what-access-cannot-promise.md): three holes that stay open, and what was tried.
- [An heir in an outage](an-heir-in-an-outage.md): machines remember which large files the hub has served to each token.
- [A squash during a proof](a-squash-during-a-proof.md): a commit that goes during a proof takes no access away.
- [A fine-tune that nobody knew](a-fine-tune-that-nobody-knew.md): an addition with a private file is for that repository's readers.
- [A former name](a-former-name.md): a refusal counts under every name of a repository.
- [A former name, on a machine that was off](a-former-name-on-a-machine-that-was-off.md): the coordinator joins a repository's names in an outage.
- [A name that was given up](a-name-that-was-given-up.md): after a refusal, the hub is asked about the other names.
- [Gone from another store](gone-from-another-store.md): a 404 counts for the store that gave it, and so does a missing bucket.
- [One machine that could not reach its store](one-machine-and-a-store.md): other machines see whether the store answers.
- [A survivor and a silent store](a-survivor-and-a-silent-store.md): open: a minority waits for S3 files that it has.
- [Records that could not be read](records-that-could-not-be-read.md): a machine that cannot read its listings has not answered.
- [A refusal by another spelling](a-refusal-by-another-spelling.md): a store's refusal covers what overlaps it.
- [A refusal that was only relayed](a-refusal-that-was-only-relayed.md): a relayed refusal is followed by a lookup.
- [A clock that was set back during a lookup](a-clock-set-back-during-a-lookup.md): it made every later answer look old.

## membership, leases and the swarm

- [A short pull in a minority](a-short-pull-in-a-minority.md): it timed out before it was told why it waited.
- [Lost before it was reported](lost-before-it-was-reported.md): a small file that its fetcher passed on and then lost was leased again at once.
- [Fetching again what was lent](fetching-again-what-was-lent.md): loans are saved, and a silent holder in another site is waited for.
- [A hiccup of the hub made its fetcher a weak uploader](a-hiccup-of-the-hub.md): a late joiner then cost origin bytes.
- [A short silence without ranges](a-short-silence-without-ranges.md): 1.5 s of it made a whole download begin again.
- [Silent before the first byte](silent-before-the-first-byte.md): a URL without an ETag was then downloaded twice.
- [A dial while the node stops](a-dial-while-the-node-stops.md): it raced the transport's wait for its goroutines.
- [Two tests that raced the machine](two-tests-that-raced-the-machine.md): each demanded what holds only while no daemon is held up.
- [CI starved its own daemons](ci-starved-its-own-daemons.md): simulations now run apart from tests on a real clock.
- [What a gateway takes with it](what-a-gateway-takes-with-it.md): its leases were not counted among what its death would lose.
- [A dead receiver](a-dead-receiver.md): data for a machine without power made its suppliers' uplinks seem clogged.
- [A lender that stopped pooling](a-lender-that-stopped-pooling.md): it waited for ever for the pieces that it had lent.
- [Many small releases stopped a site](many-small-releases.md): a round of planning is bounded, and the files take turns.
- [A new rate and an old debt](a-new-rate-and-an-old-debt.md): setting a limit by a reload stopped downloads.
- [Measuring an uplink while things close](measuring-a-closing-uplink.md): a panic, and a negative rate that got its sender banned.
- [Only a majority decides](only-a-majority-decides.md): a firewall made every machine a site of its own.
- [A goodbye is not a death](a-goodbye-is-not-a-death.md): restarting the only holder cost a second copy.
- [A mistyped site name](a-mistyped-site-name.md): a node does not start with the roster of another site.
- [Small sites that stopped](small-sites-that-stopped.md): retired seeds, `--bootstrap-expect` after a pause, and machines that moved.
- [A suspect is alive](a-suspect-is-alive.md): machines that could not dial each other took a copy each.
- [A paused holder is alive](a-paused-holder-is-alive.md): a pause past `--dead-after` cost a copy.
- [A member that cannot dial](a-member-that-cannot-dial.md): it never died and never reported, so new releases waited for ever.
- [A repair that started again](a-repair-that-started-again.md): the search for a wrong piece keeps its place through faults.
- [An exact count on a busy machine](an-exact-count-on-a-busy-machine.md): why the test of a false accusation failed now and then.
- [The slack, spent twice](the-slack-spent-twice.md): replicas keep receipts too.
- [A site that moved at once](a-site-that-moved-at-once.md): a vote follows its disk to a new address.
- [A lease for what had come](a-lease-for-what-had-come.md): a node fetches no piece that it holds.
- [An audit beside a sound copy](an-audit-beside-a-sound-copy.md): if a piece was fetched twice, the audit waits for the members that have yet to finish.
- [A hung holder that was restarted](a-hung-holder-that-was-restarted.md): it has the same grace as any other.
- [A holder on its way back](a-holder-on-its-way-back.md): a dead member whose machine answers again is waited for.
- [A roster that was not saved](a-roster-that-was-not-saved.md): a failed write of it is tried again.
- [A starved coordinator](a-starved-coordinator.md): repeated pauses lengthen the timeouts instead of stopping the site.
- [New voters that nobody confirmed](new-voters-that-nobody-confirmed.md): the members confirm them in their reports.
- [A cap that went unnoticed](a-cap-that-went-unnoticed.md): a node that `--upload-rate` holds back knows that it is the limit.
- [A coordinator whose port crawls](a-coordinator-whose-port-crawls.md): it steps down, and leases that start together are not all late.
- [Weak askers that lost their helpers](weak-askers-that-lost-their-helpers.md): a change of coordinator no longer traps pieces behind them.
- [A holder of what it had removed](a-holder-of-what-it-had-removed.md): `rm` ends once the replicas know.
- [A piece that came as its file closed](a-piece-that-came-as-its-file-closed.md): the node forgot a small file that it had whole.
- [A paused holder that was forgotten](a-paused-holder-that-was-forgotten.md): it is named before others, and its files are saved on disk.
- [Probes that filled a queue](probes-that-filled-a-queue.md): one connection watches a paused daemon.
- [A proof from a minority](a-proof-from-a-minority.md): no turn to sample the origin without a quorum.
- [An upgrade that split a site](an-upgrade-that-split-a-site.md): the upgraded machines wait for the last old one.
- [A holder banned while it checked](a-holder-banned-while-it-checked.md): after a complaint, a node hashes each piece before it sends it.
- [A capped holder that cost slack](a-capped-holder-that-cost-slack.md): `--upload-rate` is no reason to fetch again.
- [An audit behind a cut](an-audit-behind-a-cut.md): a node that is cut off stops comparing its file with the origin.
- [A repair that awaited a term](a-repair-that-awaited-a-term.md): a member that acknowledges no term no longer stops an audit.
- [A clean stop that left a tie](a-clean-stop-that-left-a-tie.md): goodbyes leave the survivors a strict majority.
- [An old record of a pause](an-old-record-of-a-pause.md): a coordinator withdraws what an outdated disk had said.
- [Voters that only one side knew](voters-that-one-side-knew.md): unconfirmed voters stay so through a restart or a takeover.
- [A holdup without a name](a-holdup-without-a-name.md): a silent holder is named after a change of coordinator too.
- [A goodbye beside unconfirmed voters](a-goodbye-beside-unconfirmed-voters.md): the survivors keep a majority of the earlier roster too.
- [Changes of votes that only one side knew](every-change-of-votes-is-joint.md): gains and losses alike stay unconfirmed, in order, until a quorum has heard of them.
- [A roster that was acknowledged before it was saved](a-roster-that-was-acknowledged-before-it-was-saved.md): a node's word on a change of votes counts once that is on its disk.
- [A vote confirmed by an earlier roster](a-vote-confirmed-by-an-earlier-roster.md): a member counts only with a roster from after the change.
- [A vote that was handed over, and cast again](a-roster-without-voters.md): the last vote passes to the coordinator, and a node says when it has none.
- [A deciding vote for a machine that had just been lost](a-deciding-vote-for-a-lost-machine.md): a goodbye waits until the survivors have been heard again.
- [A goodbye that came before the majority](a-goodbye-to-a-new-coordinator.md): a new coordinator first gathers its members, and then lets the leavers go.
- [A new site that lost one of two seeds](a-new-site-that-lost-a-seed.md): either seed wins the tie once the other has taken its roster.
- [A dormant member that could not join again](a-dormant-member-on-a-slow-link.md): its new session is left open for its first report.
- [One machine without a route slowed its whole site](one-path-slowed-a-whole-link.md): a failed import counts against that member and that supplier only.
- [A pause that only four machines knew of](every-member-remembers-a-pause.md): every member keeps the record of all that paused members hold.
- [A give-up that was obeyed long after it had ended](an-old-give-up.md): the coordinator obeys only a request that is shown to be recent.
- [A give-up that ended too soon](a-give-up-that-ended-too-soon.md): it ends only once the coordinator has heard every member since it began.
- [Most of a site moved, and its coordinator stayed](a-move-around-a-coordinator.md): a silent session does not keep an old address in use.
- [A starved minority that went on using the origin](a-starved-minority.md): a quorum must also have been heard within `--dead-after` by the host's clock.
- [Goodbyes that nobody had the time to hear](goodbyes-that-nobody-heard.md): still open; a longer wait did not help.
- [A paused holder that ran for a moment](a-paused-holder-that-stirred.md): the next probe comes well within `--dead-after`.
- [A site that had shrunk, after the upgrade](a-shrunken-site-after-the-upgrade.md): an old roster's dead members count toward the size that it once had.
- [Leases that piled up before an ignored range](leases-that-piled-up-before-a-refused-range.md): after an ignored range, a release has one draft at a time.
- [Copies that cannot be saved](copies-that-cannot-be-saved.md): the breaches of the origin bound that remain, and why.
- [Seeds that were only expected](seeds-that-were-only-expected.md): `--bootstrap-expect` was met by seeds that had never answered.
- [An import without an origin](an-import-without-an-origin.md): choosing an importer asked the health of an origin that a published file does not have.
- [Shards that the index does not name](shards-that-the-index-does-not-name.md): a stream trusted shards by their names, and missed one that was absent.
