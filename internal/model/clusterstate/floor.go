package clusterstate

// CountMinEpochQuorums returns how many of machineCount machines must store the minimum epoch of the cluster state's own log
// before redundancy is restored, and how many a candidate must ask for it. Any two such sets intersect.
//
// Of an even number, half suffices for one of the two. Half of four machines cannot hold three replicas, so up
// to four the candidate gets the lower count.
func CountMinEpochQuorums(machineCount int) (writeCount, readCount int) {
	if writeCount = (machineCount + 1) / 2; machineCount <= 4 {
		writeCount = machineCount/2 + 1
	}
	return writeCount, machineCount - writeCount + 1
}
