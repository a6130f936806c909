# A shrunk site that never asked the hub

Found by: somebody who worked on the fixes; who it was is not recorded.

2027-01-05

A site that had shrunk below `--bootstrap-expect` worked until all its daemons restarted. Then every pull from the hub waited for ever, even
after `kettle give-up`. A node asks the hub nothing until its site has formed and can tell it the namespaces, and it judged that by the size
of the roster. The membership had learnt to apply the setting only once.

A site now counts as formed when the membership says so. It costs nothing.
`TestASiteThatHasShrunkBelowItsFirstSizeLetsPullsGoToTheHub` shows it.
