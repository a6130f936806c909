package local

import (
	"os"
	"testing"
)

func TestAFailedLookIsNoVerdictOnAFile(t *testing.T) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	_ = file.Close()
	if ok, err := readable(file); ok || err == nil {
		t.Errorf("got %v and %v", ok, err)
	}
}
