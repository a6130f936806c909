package chunk

func makeHuge([]byte) {}
