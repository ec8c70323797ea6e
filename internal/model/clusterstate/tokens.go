package clusterstate

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// The section of a delta, if the tokens have changed after From. It lists every token, but describes only those after From:
//
//	| Revision: v | count: v | (Token.Revision less that of the previous token: v | description, if after From) ... |
//
//	description: | Name: bytes | Role: 1 | Hash: 32 | CreatedAt, in milliseconds: v | count: v | Tiles: bytes ... |
//	             | count: v | Labels: (Key: bytes, Value: bytes) ... |
const tokensTag SectionTag = 17

func init() { stateSections.registerIncremental(tokensTag, appendTokens, readTokens) }

func appendTokens(buffer []byte, s *State, from uint64) []byte {
	if s.Tokens == nil || s.Tokens.Revision <= from {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, s.Tokens.Revision, uint64(len(s.Tokens.Tokens)))
	var previousRevision uint64
	for _, token := range s.Tokens.Tokens {
		buffer = codec.AppendVarints(buffer, token.Revision-previousRevision)
		previousRevision = token.Revision
		if token.Revision > from {
			buffer = appendToken(buffer, token)
		}
	}
	return buffer
}

func appendToken(buffer []byte, token *access.Token) []byte {
	buffer = append(codec.AppendBytes(buffer, token.Name), byte(token.Role))
	buffer = codec.AppendVarints(append(buffer, token.Hash[:]...), uint64(token.CreatedAt.UnixMilli()))
	var scope access.Scope
	if token.Scope != nil {
		scope = *token.Scope
	}
	buffer = codec.AppendVarints(buffer, uint64(len(scope.Tiles)))
	for _, tile := range scope.Tiles {
		buffer = codec.AppendBytes(buffer, tile)
	}
	buffer = codec.AppendVarints(buffer, uint64(len(scope.Labels)))
	for _, label := range scope.Labels {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, label.Key), label.Value)
	}
	return buffer
}

// readTokens finds in s.Tokens those of the state to which the delta is applied.
func readTokens(d *codec.Decoder, s *State, from uint64) {
	known := s.Tokens
	s.Tokens = &access.Set{Revision: d.ReadVarint()}
	var revision uint64
	for range d.ReadCount(1) {
		previousRevision := revision
		revision += d.ReadVarint()
		token := known.FindByRevision(revision)
		if revision > from {
			token = readToken(d, revision)
		}
		if token == nil || revision <= previousRevision {
			d.Fail()
			return
		}
		s.Tokens.Tokens = append(s.Tokens.Tokens, token)
	}
}

func readToken(d *codec.Decoder, revision uint64) *access.Token {
	token := &access.Token{Name: string(d.ReadBytes()), Role: access.Role(d.ReadUint8()), Revision: revision}
	copy(token.Hash[:], d.ReadSlice(uint64(len(token.Hash))))
	token.CreatedAt = time.UnixMilli(int64(d.ReadVarint())).UTC()
	var tiles []string
	for range d.ReadCount(1) {
		tiles = append(tiles, string(d.ReadBytes()))
	}
	var labels []access.Label
	for range d.ReadCount(2) {
		labels = append(labels, access.Label{Key: string(d.ReadBytes()), Value: string(d.ReadBytes())})
	}
	token.Scope = access.NewScope(tiles, labels)
	if token.Role >= access.RoleCount {
		d.Fail()
	}
	return token
}
