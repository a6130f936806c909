# A namespace that peers refused

Found by: the independent review of 068da50.

2027-01-05

With `--namespace Models`, nothing could be published in any namespace. The check at start refused only the spelling `models`. Nodes
pass namespaces on in lower case, so every message about names failed the same check at its receiver.

The check now ignores case, and the daemon does not start. `TestAKindOfRepositoryIsNoNamespaceInAnySpelling` shows it.

`api` and `buckets` were accepted too, though the endpoint takes paths that start with them for the hub's own, and passed such names on to it.
They are refused now, with `v2` and `resolve-cache`. `TestAWordThatStartsTheHubsOwnPathsIsNoNamespace` shows it.
