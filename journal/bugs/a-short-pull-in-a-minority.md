# A short pull in a minority

Found by: CI on an overloaded machine, in `TestASiteThatLostItsMajoritySaysSoAndGoesOnAfterGiveUp`.

**How it showed.** In a site without its majority, a pull with `--timeout 3s` exited 5 and gave no reason, although `status` already named `kettle give-up`.

**Cause.** The coordinator holds back a file's reason for a second, so that brief delays are not announced to a whole site. With its ticks and the pull's, the reason took two
seconds on an idle machine, and over three on a busy one.

**Fix.** A coordinator that has no majority, and is not new, sends the first reason at once.

**Cost.** In a brief split a pull may print one more line.

**Tests.** `TestAMinoritySaysAtOnceWhyAFileWaits`. The test that first showed it is unchanged.
