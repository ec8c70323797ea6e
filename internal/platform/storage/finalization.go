package storage

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// From 5 on, the stored format has the number of the version.Latch. Only the manifest has a number above formatVersion, so a finalization
// rewrites no other file. Every release reads the manifest first, and an earlier one then refuses the directory without changing it.
const maxFormatVersion = uint32(version.Highest)

// getManifestVersion returns the version of the next manifest.
func (s *Store) getManifestVersion() uint32 { return uint32(s.options.Finalization.GetVersion()) }

// markIfFinalized precedes each block, which may be of the latch's version.
func (s *Store) markIfFinalized() error {
	required := s.getManifestVersion()
	if required <= max(s.manifestVersion.Load(), formatVersion) {
		return nil
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if err := s.replaceManifest(s.manifest); err != nil {
		return fmt.Errorf("mark the directory as stored format %d: %w", required, err)
	}
	return nil
}
