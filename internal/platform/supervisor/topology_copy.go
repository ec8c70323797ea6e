package supervisor

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// topologyCopy is the content that a machine's nodes run from, instead of the operator's file. A node
// that crashes while the operator edits that file therefore never reads a part of it.
type topologyCopy struct {
	mutex sync.Mutex
	// accepted is the file of the start, or of the last reload that was applied or has the cluster's nodes.
	accepted []byte
	// unapplied holds, by node name, the file of each node that only a later reload has added.
	unapplied map[string][]byte
	// candidate is the file of the last reload, which another machine or an operator may apply.
	candidate []byte
	// candidateNodes holds the machine's nodes that candidate lists, until they retire.
	candidateNodes map[string]bool
	// Each is a notify.ComputeNodesDigest.
	candidateDigest, clusterDigest string
}

func (c *topologyCopy) setAccepted(content []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.accepted, c.unapplied = content, map[string][]byte{}
}

func (c *topologyCopy) setCandidate(content []byte, nodesDigest string, nodeNames map[string]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.candidate, c.candidateDigest, c.candidateNodes = content, nodesDigest, nodeNames
	c.acceptIfCurrent()
}

func (c *topologyCopy) setClusterDigest(nodesDigest string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clusterDigest = nodesDigest
	c.acceptIfCurrent()
}

func (c *topologyCopy) acceptIfCurrent() {
	if c.candidate != nil && c.candidateDigest == c.clusterDigest {
		c.accepted, c.unapplied = c.candidate, map[string][]byte{}
	}
}

// offerUnapplied gives content to a node that it adds, or that an earlier unapplied file has added.
func (c *topologyCopy) offerUnapplied(nodeName string, content []byte, isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAdded || c.unapplied[nodeName] != nil {
		c.unapplied[nodeName] = content
	}
}

// offerCandidate gives a retired node the file of the last reload, once, if that lists it. The reload may have added
// the node again while its process, which keeps the file of its start, had yet to learn of the removal.
func (c *topologyCopy) offerCandidate(nodeName string) (isOffered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOffered = c.candidateNodes[nodeName]; isOffered {
		delete(c.candidateNodes, nodeName)
		c.unapplied[nodeName] = c.candidate
	}
	return isOffered
}

func (c *topologyCopy) getContent(nodeName string) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if content := c.unapplied[nodeName]; content != nil {
		return content
	}
	return c.accepted
}

// openFile returns a node's content as a file in memory, so a start needs no free disk space.
func (c *topologyCopy) openFile(nodeName string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("topology", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "topology")
	if _, err := file.Write(c.getContent(nodeName)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
