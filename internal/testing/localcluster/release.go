package localcluster

import "os/exec"

// SetBinaryPath makes the later starts of the nodes use another executable than Options.BinaryPath.
func (g Group) SetBinaryPath(path string) {
	for _, node := range g {
		node.binaryPath.Store(&path)
	}
}

// BinaryPath returns the last argument of SetBinaryPath, or "".
func (n *Node) BinaryPath() string {
	if path := n.binaryPath.Load(); path != nil {
		return *path
	}
	return ""
}

func (n *Node) selectBinary(command *exec.Cmd) {
	if path := n.BinaryPath(); path != "" {
		command.Path, command.Args[0] = path, path
	}
}
