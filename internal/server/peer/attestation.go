package peer

import "net/http"

// Nodes hold no token, so a call between two of them has the token of the client that caused it. The proof tells such a call from
// one that the client makes itself, where that matters: for the client's address, and for the parts of a survey.
const (
	// ClientAddressHeader holds the address from which a node has received the command that it relays.
	ClientAddressHeader = "Sheaf-Client-Address"
	proofHeader         = "Sheaf-Node-Proof"
)

func getAttestedStatement(header http.Header) string {
	return header.Get("Authorization") + "\n" + header.Get(ClientAddressHeader)
}

// IsAttested reports whether a node has sent the request. verify is the counterpart of Client.Attest.
func IsAttested(header http.Header, verify func(statement, proof string) bool) bool {
	return verify(getAttestedStatement(header), header.Get(proofHeader))
}

// AttestClientAddress makes a request, whose context comes from Call.Attach, carry the address of the client that has caused it.
func AttestClientAddress(request *http.Request, address string) {
	request.Context().Value(callKey{}).(*Call).IsAttested = true
	request.Header.Set(ClientAddressHeader, address)
}
