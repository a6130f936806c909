package transport

// SlowsOnLoss reports whether a congestion control takes every lost packet for congestion.
func SlowsOnLoss(name string) bool { return name == "cubic" || name == "reno" }
