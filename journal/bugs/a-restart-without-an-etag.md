# A restart during a URL without an ETag

Found by: a developer, while fixing a related bug.

**How it showed.** The scenario `bare-unversioned` took two copies. A daemon was restarted just after the download, while its
pull was still running.

**Cause.** A pull that has lost its daemon resolves its target again. For a URL without an ETag, that is another download.

**Fix.** The pull says which key it had begun with. If that is the version which the node last saved for the URL, and the URL
has not been refused since, the node gives the same listing again.

**Tests.** `TestARestartDoesNotDownloadAURLWithoutAnETagAgain`.
