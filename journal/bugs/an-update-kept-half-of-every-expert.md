# A vLLM update kept half of every expert

Found by: a review of the fix for [updates that kept old matrices](an-update-that-kept-old-matrices.md).

2027-01-10

**How it showed.** A step of a Mixtral lacked `w1`, or `w3`, in every expert of a layer. vLLM's direct reload accepted the update, and the server went on with the last step's values for that projection.

**Cause.** A layer's gate and up projections share one parameter, which vLLM counts as loaded after any tensor. Kettle's own check compared the experts with each other, so it missed what all of them lacked.

**Fix.** In a model whose experts are gated, a step that has one half under its usual name must have the other. The reload by layers counts values, and was right already.

**Cost.** None. Experts whose halves have other names than `w1` and `w3`, or `gate_proj` and `up_proj`, are not checked for this.

**Test.** `TestEnginesLoadWhatTheyWouldFromFiles`, in both modes of reload.
