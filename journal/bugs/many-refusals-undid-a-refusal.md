# Many refusals undid a refusal

Found by: an independent test of access.

**How it showed.** A revoked user asked for 8,300 names that do not exist. The machine with its grant had been off at the refusal, and the next outage gave it the private weights.

**The cause.** A node kept 16,384 refusals, and then forgot the older half.

**The fix.** An old refusal shrinks to a fingerprint and a time, of which a node keeps 262,144. Beyond that the older half become one date, and the node says of any caller that it knows nothing of that it was refused then. So no number of lookups opens anything.
The date alone was rejected, since those 8,300 lookups would then have ended everybody's grants.

**Other places checked.** Refusals of a name, a revision and a whole token are kept in the same table. Forgetting a grant, or that a file belongs to a source, only closes.

**The cost.** Up to 4 MB more of log. An outage cannot use a yes, or an unpinned listing, that is older than the fleet's last 131,072 distinct refusals. An earlier release ignores the new lines.

**The tests.** `TestAFloodOfRefusalsIsBoundedAndEndsNothingElse`, which had demanded that the refusal be forgotten, and `TestRefusalsThatLeaveNoTraceLeaveAHorizon`.
