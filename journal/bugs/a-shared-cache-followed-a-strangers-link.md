# A pull into a shared cache followed another user's link

Found by: an independent test of access.

**How it showed.** One user put a link in the place of a repository's folder in a shared cache. Another's pull then replaced `refs/main` of a model in a closed folder, and `--prune` deleted its weights.

**The cause.** `vfs.OpenFolder` guarded only root against other users' links.

**The fix.** For every user, another user's link may lead only through folders that its maker can enter, to one in which its maker can write. Otherwise the pull exits 7. The path is walked by descriptors and compared with the folder that was opened, so no link can be slipped in between.
Refusing all links below the cache was rejected, because users move a repository to another disk and link it.

**Other places checked.** Every write, sweep and prune of a pull opens its folder there, `--to` included. Root also followed a stranger's link to a closed folder beside it, and no longer does.

**A first fix read only modes and `/etc/group`**, as an independent test of it found. It refused honest links, whose maker wrote by an ACL or a directory's group, or was root seen from a user namespace. It also took an ACL's mask for the group's rights.
ACLs are now read, and a link is trusted where only the caller or root can write. A link in its maker's own folder, in which the caller cannot write, has the benefit of the doubt about groups (`TestWhereAnotherUserIsTakenToWrite`).

**The cost.** A link in a shared folder is refused if its maker writes only by a group that is neither in `/etc/group` nor the link's own. Name the folder itself.

**The test.** `TestAnotherUsersLinkInASharedCacheLeadsOnlyWhereThatUserCanWrite`.
