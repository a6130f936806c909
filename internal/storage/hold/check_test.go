package hold

import (
	"os"
	"testing"
)

func TestAFolderThatAFailedRemovalHasClosedIsOpenedAgain(t *testing.T) {
	d, _, put := begin(t, t.TempDir(), Terms{})
	check(t, put())
	check(t, os.Chmod(d.folder, 0o700))
	check(t, put())
	_, _, err := d.Keep(t.Context())
	check(t, err)
	if info, err := os.Stat(d.folder); err != nil || info.Mode().Perm() != 0o555 {
		t.Errorf("the folder is %v (%v)", info.Mode(), err)
	}
}
