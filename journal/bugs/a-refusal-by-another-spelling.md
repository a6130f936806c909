# A refusal by another spelling

Found by: a tester of the clients, on real daemons.

**How it showed.** A store refused a deleted key. In an outage, that key got the files by another spelling of the prefix, or by the same if the refusal had met a download.

**The cause.** A refusal was kept by the address's text, was never taken for that of the key itself, and was reported from a download only for the hub.

**The fix.** A key that the store calls invalid or expired is closed everywhere, as the hub's tokens are. Any other refusal of what the key has had also closes the prefixes above and below it, and a URL
with or without its digest. A download's refusal is reported too.

**The cost.** At first any refusal closed what was below it, which a tester found to hit a key that is meant for a part of a bucket. So the refusal of a prefix that a key never had
now says nothing about its objects.

**The test.** `TestAStoresRefusalCountsHoweverItCame`.
