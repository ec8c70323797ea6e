package access

import (
	"cmp"
	"fmt"
	"slices"
)

// Every node holds the whole set in memory and in each checkpoint.
const (
	// MaxTokenCount allows two tokens for each of 4,000 clients.
	MaxTokenCount = 8192
	// maxScopeBytes bounds the names in all scopes together.
	maxScopeBytes = 4 << 20
)

// Set holds the named tokens of a cluster. It is immutable. A nil Set is empty, and has never changed.
type Set struct {
	// Revision is the one of the cluster state that last changed the set.
	Revision uint64
	// Tokens is in order of Token.Revision, which is distinct.
	Tokens []*Token
}

// List returns the tokens in the order of their creation. The caller must not modify the slice.
func (s *Set) List() []*Token {
	if s == nil {
		return nil
	}
	return s.Tokens
}

// FindByRevision returns nil unless revision has created a token that the set still has.
func (s *Set) FindByRevision(revision uint64) *Token {
	index, isFound := slices.BinarySearchFunc(s.List(), revision, compareRevision)
	if !isFound {
		return nil
	}
	return s.Tokens[index]
}

func compareRevision(token *Token, revision uint64) int { return cmp.Compare(token.Revision, revision) }

// FindByName returns nil unless the set has the token.
func (s *Set) FindByName(name string) *Token {
	index := slices.IndexFunc(s.List(), func(token *Token) bool { return token.Name == name })
	if index < 0 {
		return nil
	}
	return s.Tokens[index]
}

// Add returns a set with a further token, whose Revision must be above that of s.
func (s *Set) Add(token *Token) (*Set, error) {
	next := &Set{Revision: token.Revision, Tokens: append(slices.Clip(s.List()), token)}
	switch scopeBytes := next.measureScopes(); {
	case s.FindByName(token.Name) != nil:
		return nil, fmt.Errorf("a token named %q exists; revoke it first, or choose another name", token.Name)
	case len(next.Tokens) > MaxTokenCount:
		return nil, fmt.Errorf("the cluster has %d tokens, which is the limit; revoke one first", MaxTokenCount)
	case scopeBytes > maxScopeBytes:
		return nil, fmt.Errorf("the tiles and labels of all tokens would take %d bytes, expected at most %d; select tiles by label",
			scopeBytes, maxScopeBytes)
	}
	return next, nil
}

// Remove returns the set as of revision, without the named token.
func (s *Set) Remove(name string, revision uint64) *Set {
	next := &Set{Revision: revision}
	for _, token := range s.List() {
		if token.Name != name {
			next.Tokens = append(next.Tokens, token)
		}
	}
	return next
}

func (s *Set) measureScopes() (size int) {
	for _, token := range s.Tokens {
		if token.Scope == nil {
			continue
		}
		for _, tile := range token.Scope.Tiles {
			size += len(tile)
		}
		for _, label := range token.Scope.Labels {
			size += len(label.Key) + len(label.Value)
		}
	}
	return size
}
