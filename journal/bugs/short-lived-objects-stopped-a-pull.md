# Short-lived objects stopped a pull

Found by: an independent test of waits.

**How it showed.** A job kept making and removing objects under `tmp/`. A pull of a finished checkpoint beside them waited for as long as it ran.

**Cause.** An object that was gone by the time of its `HEAD` failed the whole lookup.

**Fix.** It is unfit, as one that is being written is, and holds up only the pulls that choose it.

**Other places checked.** An object that goes after the lookup makes only its own pull start over.

**Test.** `TestAnObjectThatIsGoneHoldsUpOnlyThoseWhoChooseIt`.
