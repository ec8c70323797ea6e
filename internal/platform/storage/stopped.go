package storage

import (
	"errors"
	"fmt"
	"slices"
)

// ErrNoStore means that a directory holds none of a store's files.
var ErrNoStore = errors.New("the directory holds no node's data")

// StoppedStore is the data directory of a node that does not run. Nothing in it is changed, and no node can open it until Close.
type StoppedStore struct {
	Identity Identity
	// FormatVersion is the stored format of the blocks.
	FormatVersion uint32
	directory     osDirectory
	content       *content
}

// OpenStopped verifies the store at path, of any node and any format.
func OpenStopped(path string) (*StoppedStore, error) {
	directory, err := openOSDirectory(path)
	if err != nil {
		return nil, err
	}
	if _, err := directory.Lock(); err != nil {
		return nil, err
	}
	s := &StoppedStore{directory: directory}
	if err := s.verifyFiles(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *StoppedStore) verifyFiles() error {
	names, err := s.directory.List()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, isStoreFile) {
		return ErrNoStore
	}
	file, err := s.directory.OpenReadOnly(manifestName)
	if err != nil {
		return classifyReadError(manifestName, err)
	}
	defer file.Close()
	manifestReader := &fileReader{File: file, name: manifestName}
	if err := manifestReader.readHeader(); err != nil {
		return err
	}
	s.Identity = manifestReader.header.identity
	s.content, err = readContent(s.directory, s.Identity)
	if err == nil {
		s.FormatVersion = s.content.version
	}
	return err
}

// VisitBlocks calls visit for each block of the checkpoint and the log, in order. visit must not retain the block.
func (s *StoppedStore) VisitBlocks(visit func(block []byte) error) error {
	r := &reader{directory: s.directory, identity: s.Identity, content: *s.content}
	if err := r.visitBlocks(visit); err != nil {
		return fmt.Errorf("read the blocks of stored format %d: %w", s.FormatVersion, err)
	}
	return nil
}

// Close lets a node open the directory again.
func (s *StoppedStore) Close() error { return s.directory.Close() }
