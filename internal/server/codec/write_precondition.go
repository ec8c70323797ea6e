package codec

// HasWritePrecondition reports whether any write of the encoded sheaf.v1.WriteRequest in data has a precondition.
func HasWritePrecondition(data []byte) bool {
	for request := (fieldReader{remaining: data}); request.readField(); {
		if request.tag != tagRequestWrites {
			continue
		}
		for write := (fieldReader{remaining: request.bytes}); write.readField(); {
			if write.tag == tagWritePrecondition {
				return true
			}
		}
	}
	return false
}
