package storage

import "fmt"

// finalizedFormatVersion is stored format 6. Only the manifest has that number, so the finalization rewrites no other
// file. Every release reads the manifest first, and the previous one then refuses the directory without changing it.
const finalizedFormatVersion = 6

// getManifestVersion returns the version of the next manifest.
func (s *Store) getManifestVersion() uint32 {
	if s.options.Finalization.IsSet() {
		return finalizedFormatVersion
	}
	return formatVersion
}

// markIfFinalized precedes each block, which may be of stored format 6 once the latch is set.
func (s *Store) markIfFinalized() error {
	if s.isMarked.Load() || !s.options.Finalization.IsSet() {
		return nil
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := s.replaceManifest(s.manifest); err != nil {
		return fmt.Errorf("mark the directory as stored format %d: %w", finalizedFormatVersion, err)
	}
	return nil
}
