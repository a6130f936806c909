# A sign-in page for weights

Found by: the independent review of 068da50.

**How it showed.** A URL of `model.safetensors` redirected to a static sign-in page, and the pull delivered the page with
exit 0.

**Cause.** A page was recognised only with status 200. A web server answers a range of a static page with 206.

**Fix.** The lookup refuses a page with either status, and so does a read of a file that has no digest. A page is also
refused under any name if a redirect to another name led to it.

The type is not enough, since a store labels a page called `login` as plain bytes. So the first kilobyte of a file without a digest
is looked at too.

**Tests.** `TestAPageIsKnownByItsFirstBytes`, `TestAStaticPageIsNotTakenForTheFile`.
