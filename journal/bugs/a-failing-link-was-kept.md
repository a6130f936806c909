# A failing link was kept

Found by: an independent test of waits.

**How it showed.** A CDN host gave 503. The hub had long been redirecting to another, but pulls went on timing out, for up to an hour.

**Cause.** A link was dropped only if it got no answer, or was refused.

**Fix.** It is dropped after any answer that brings nothing of use: a failing status, an error page, or a body that breaks off within 256 KiB. A body that breaks later has made progress, and keeps it.

**Other places checked.** A registry's links had the same fault, and share the fix.

**Cost.** While a CDN fails, each retry also asks the hub.

**Test.** `TestALinkToAFailingHostIsNotKept`.
