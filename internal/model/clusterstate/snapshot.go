package clusterstate

// OmitAccessData returns the state as a snapshot holds it, without the tokens and the audit trail. A restore keeps the new
// cluster's own, since those of a snapshot would revive every token that was revoked since. No cursor outlasts a restore either.
func (s *State) OmitAccessData() *State {
	saved := *s
	saved.Tokens, saved.AuditTrail, saved.Withdrawals = nil, nil, Withdrawals{}
	return &saved
}
