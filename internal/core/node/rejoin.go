package node

// DescribeRejoin is that of replication.Host.
func (n *Node) DescribeRejoin() string { return n.host.DescribeRejoin() }
