package node

// GetClientRequestCount returns the number of requests that the public listener has received.
func (n *Node) GetClientRequestCount() uint64 { return n.server.GetClientRequestCount() }
