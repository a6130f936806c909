package cluster

// Found runs `kettle init` on the first node. Until then the site denies no identifier, and takes no order.
func (c *Cluster) Found() {
	c.Helper()
	c.founded = true
	c.Nodes[0].Run(0, "kettle", "init", "--data", c.Nodes[0].Data)
}
