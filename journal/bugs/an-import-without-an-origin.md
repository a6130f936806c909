# A coordinator crashed on an import that had no origin

Found by: an independent test of publishing in parts, with ranks in two sites

**How it showed.** In 4 of 7 new fleets, the coordinator of one site died with a nil pointer during the first publish. Later publishes were safe, since the members had proved their uplinks by then.

**Cause.** The choice of a fetcher had begun to ask whether a file must come in one response, and so whether its origin ignores ranges. Importers are chosen by the same code, and a published or added file has no origin.
It took two members that want the file, one of them with an unproven uplink. Every import in the lease table's tests had an origin, if only one that was down.

**Fix.** A file without an origin never has to come in one response.

**Test.** `TestSeveralMembersImportAFileThatHasNoOrigin`.
