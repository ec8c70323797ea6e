package storage

import "slices"

// convertFormat replaces a store of an earlier format with one checkpoint of its blocks.
// The rename of the manifest is the only step that counts: before it the previous release can still
// open the directory, and after it that release refuses the manifest's version.
func (s *Store) convertFormat(previous *content) (_ *content, err error) {
	var blocks [][]byte
	if err := s.newReader(previous).visitBlocks(func(block []byte) error {
		blocks = append(blocks, slices.Clone(block))
		return nil
	}); err != nil {
		return nil, err
	}
	s.salt = previous.salt
	start := Position{segment: previous.manifest.lastSegment + 1, offset: s.headerSize, sequence: previous.end.sequence}
	next := manifest{checkpointNumber: previous.manifest.checkpointNumber + 1, start: start, lastSegment: previous.manifest.lastSegment}
	if next.checkpointSize, err = s.createCheckpoint(next.checkpointNumber, slices.Values(blocks)); err != nil {
		return nil, err
	}
	if err := s.installFile(formatFileName(checkpointPrefix, next.checkpointNumber), next); err != nil {
		return nil, err
	}
	converted := &content{version: formatVersion, salt: s.salt, manifest: next, end: start}
	return converted, s.removeReplacedFiles(previous.manifest, start)
}
