# A pin that was not looked for

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** A pinned URL with `#sha256=` could not be pulled after a 404, nor any pinned URL after a 403. A pinned repository failed with
"bad arguments" when the hub answered 400 or 402.

**The cause.** A pin's name has no digest, and was compared with a URL that had one. And a pin was looked for only after the answers that had been
thought of, and not after every one that ends a lookup.

**The fix.** The digest is left out of the comparison. Every lasting failure of a lookup now asks the fleet for a pin. One that says nothing
about access is reported as a new kind of refusal, which no node records.

**The cost.** Such a failure can take 2.5 s longer while a node is silent.

**The test.** `TestAPinOutlastsAnyAnswerOfItsOrigin`.
