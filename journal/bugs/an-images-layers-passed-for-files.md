# An image's layers passed for files

Found by: an independent test of the clients.

**How it showed.** A ModelCar image was delivered as "Verified", and its `model.safetensors` was a tar archive.

**Cause.** Its layers have titles, and the media type that ORAS gives to plain files.

**Fix.** If the manifest's config is that of a container, its tar layers are archives. An artifact that only borrows that type, with `{}` in it, still pulls.

**Other places checked.** Docker's own layer types were already refused.

**Test.** `TestALayerOfAnImageIsAnArchiveWhateverItsTitle`.
