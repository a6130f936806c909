# An empty selector chose every machine

Found by: an independent test of kept files.

2027-01-09

**How it showed.** `rm ID --site main --host "$UNSET"` exited 0, and removed an addition and every copy of it in the site. `unkeep NAME --host ""` ended all orders for that name.

**The cause.** The flag library reads an empty list as no value. One command checked for that, and only if no other selector was given.

**The fix.** The flags themselves refuse an empty value, or a list with one, so every command that selects machines exits 2.

**Elsewhere.** `add --repo ""` dropped the privacy that it implies, `add --url ""` its URL, and `rm --data ""` acted on the default folder. They are refused too. `--label gpu!=` was refused already.

**The test.** `bad_request.txtar`, in `internal/cli`.
