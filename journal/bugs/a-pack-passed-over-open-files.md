# A pack passed over the files that were open

Found by: an independent test of b7b3db12.

**How it showed.** Small files that had arrived and been verified came from the hub again: when two releases shared them, after a stall, and with a slow hub.

**The cause.** A pull that gives up a pack opens its files one by one. The pack, or what its lease had saved, then skipped each file that was open.

**The fix.** The row becomes the open file's data, and the core hears of that with the pack's other files. It costs no write.

**Test.** `TestAPackCompletesAFileThatIsOpen`.
