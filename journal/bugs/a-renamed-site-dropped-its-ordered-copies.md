# A renamed site dropped its ordered copies

Found by: an independent test of kept files.

2027-01-09

**How it showed.** After a site was given another name, the files of a standing order were cache. With the hub down, `gc` took every copy.

**The cause.** Each site has its own record of what a branch means. With none yet, the order seemed to want nothing.

**The fix.** A copy stays until the site has looked at its repository.

**The test.** `TestACopyStaysKeptUntilARenamedSiteHasLookedAtTheOrigin`.
