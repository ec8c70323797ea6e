// Package scenario holds tests that steer the production code, message by message, into the rare
// branches of its protocols. Each replays a counterexample that a bounded model found against a
// simpler rule, proves from the messages that the branch was reached, and checks the outcome.
// Package promise checks every response besides. With -v, a failed test prints its trace.
package scenario
