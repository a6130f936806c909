package node

// AwaitsAnswer reports whether the node has sent the coordinator a lookup that is still open.
func (n *Node) AwaitsAnswer() (open bool) {
	return n.loop.Call(func() { open = len(n.resolver.questions) > 0 }) == nil && open
}
