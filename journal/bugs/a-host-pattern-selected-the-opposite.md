# A host pattern selected the opposite machines

Found by: an independent test of the operator's tools.

2027-01-10

**How it showed.** `rm ID --host 'gpu-[!1]'` removed the addition from gpu-1 alone. `gpu-[10-20]` meant gpu-0 to gpu-2, and `'*0'` matched every machine by its port.

**The cause.** Go's `path.Match` negates only with `^`, and every pattern was also tried against the address with its port.

**The fix.** The flag turns `[!` into `[^`, so stored orders and older daemons keep their meaning. It refuses a range of numbers. Only a pattern with a colon is compared with the port.
A command for many machines whose daemon goes away now also exits 5, as documented, and not 1.

**The test.** `TestHostPatternsMeanWhatTheyDoInAShell`.

**A gap in the fix.** An independent test of it found that `'[!v]*'` selected the machine `vm` by its address. A pattern with a letter and no colon is now compared with names alone. Two faults that it also found stay, and both are loud: a set such as `[0-13-9]` is refused as a range of numbers, and an order that an earlier release stored with `[!` can be ended only by `unkeep TARGET`.
