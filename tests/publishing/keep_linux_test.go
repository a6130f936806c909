package publishing

import "testing"

func TestOrdersFromBothSidesOfASplitTakeEffectWhenItHeals(t *testing.T) {
	if !isolate(t) {
		return
	}
	f := start(t, 2, 2)
	f.kettle(0, f.here[0], "keep", "org/model", "--all")
	f.awaitOrdered(f.all(), f.head("org/model"))
	heal := f.split(f.there)
	f.refused(0, f.here[0], "keep team/policy --all", "there did not answer")
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.refused(0, f.there[1], "unkeep org/model", "here did not answer")
	f.refused(unavailable, f.here[1], "keep", "there did not answer")
	f.awaitOrdered(f.here, id, f.head("org/model"))
	f.awaitOrdered(f.there)

	heal()
	f.awaitOrdered(f.all(), id)
	f.awaitListed(f.there[0], "  here: 1 version, on 2 of 2", "there: 1 version, on 2 of 2")
}
