# An order did not keep a held model

Found by: an independent test of the fix that gave ordered copies inodes of their own.

**How it showed.** On a disk without reflinks or room for a second copy, an order for a model that a job held stayed unmet. Once the hold had ended, `rm` deleted the model.

**The cause.** The copy failed for want of room, and an order that lacks room protects nothing.

**The fix.** A whole model counts as kept even if it cannot be copied yet, as for a pin. `status` warns of the risk, and the node goes on trying.

**The test.** `TestAnOrderKeepsAHeldModelThatItCannotCopy`.

**A gap in the fix.** The order then [counted as met](an-order-that-was-met-at-risk.md).
