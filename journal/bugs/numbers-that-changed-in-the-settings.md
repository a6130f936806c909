# Numbers that changed in the settings

Found by: an independent test of settings.

**How it showed.** `label = {cuda = 12.10, sm = 9.0}` gave `cuda=12.1` and `sm=9`, so orders passed the machine by. `quota = "0,125TB"` was 125 TB, and
`bootstrap-expect = "010"` was 8.

**The causes.** The TOML parser keeps a fraction's value and not its text. The rule for commas listed the wrong forms, and missed some. The flag package reads a leading zero as octal.

**The fix.** A fraction is given to its flag as the file spells it. If the file spells one value in two ways, it is refused with the advice to use quotes. The rule for commas now lists the one
right form. Counts are decimal.

An independent test of the fix found that the label `device = 0x2330` still became 9008. Whole numbers in tables now keep their spelling too.

Refusing every bare fraction was the first idea. It would have stopped daemons with `cuda = 12.4`, which worked, in an unattended upgrade.

**Also checked.** Rates already refused every comma. `prefetch --expect`, `publish --keep` and `keep --newest` had the octal slip too. A key file that starts with a byte-order mark was refused with the advice
to make a new key, and is now read.

**The tests.** `TestNumbersMeanWhatTheySay`, `TestAKeyFileMayStartWithAByteOrderMark`.
