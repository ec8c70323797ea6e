package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// Options holds the settings of a store. The zero value suits a real disk.
type Options struct {
	// MinSegmentBytes is the size of the first segments; 0 selects 64 KiB.
	MinSegmentBytes uint64
	// IsSynchronous makes Append allocate the next segment itself, so the store has no goroutine.
	IsSynchronous bool
	// Finalization, unless nil, is the node's latch. Open raises it to the directory's stored format, and once it is higher
	// the store gives the directory that format before it writes a block.
	Finalization *version.Latch
	// BeforeConversion, unless nil, runs before Open converts a directory of an earlier format.
	BeforeConversion func()
}

// Recovery reports what Open found.
type Recovery struct {
	// Damage, unless nil, is the ErrDamaged that made Open set the files aside and start empty.
	Damage error
	// SetAsidePrefix is the prefix that was then added to their names.
	SetAsidePrefix string
	// TornBytes is the size of the incomplete block that was dropped from the end of the log.
	TornBytes uint64
	// IsConverted reports that the directory had an earlier format.
	IsConverted bool
}

// Open opens or creates the store at path, and calls replay for each block of its checkpoint and
// its log, in order. replay must not retain the block; its error ends Open.
//
// Every block is verified and durable before the first call. A damaged store replays nothing.
func Open(path string, identity Identity, options Options, replay func(block []byte) error) (*Store, Recovery, error) {
	if err := os.MkdirAll(filepath.Clean(path), 0o700); err != nil {
		return nil, Recovery{}, classifyError(fmt.Errorf("create data directory: %w", err))
	}
	directory, err := openOSDirectory(path)
	if err != nil {
		return nil, Recovery{}, err
	}
	if err := directory.syncParents(); err != nil {
		return nil, Recovery{}, errors.Join(fmt.Errorf("sync the parents of %s: %w", path, err), directory.Close())
	}
	store, recovery, err := OpenDirectory(directory, identity, options, replay)
	if err != nil {
		err = fmt.Errorf("open %s: %w", path, err)
	}
	return store, recovery, err
}

// OpenDirectory is Open for any Directory.
func OpenDirectory(directory Directory, identity Identity, options Options, replay func(block []byte) error) (*Store, Recovery, error) {
	lock, err := directory.Lock()
	if err != nil {
		return nil, Recovery{}, err
	}
	options.MinSegmentBytes = cmp.Or(options.MinSegmentBytes, defaultMinSegmentBytes)
	options.Finalization = cmp.Or(options.Finalization, version.NewLatch())
	s := &Store{directory: directory, lock: lock, identity: identity, options: options}
	s.headerSize = uint64(len(s.makeHeader(0, 0).encode()))
	recovery, err := s.load(replay)
	if err != nil {
		_ = s.releaseFiles()
		return nil, recovery, err
	}
	return s, recovery, nil
}

func (s *Store) load(replay func([]byte) error) (recovery Recovery, err error) {
	// The previous process may have renamed the manifest without syncing the directory.
	if err := s.directory.Sync(); err != nil {
		return recovery, err
	}
	names, err := s.directory.List()
	if err != nil {
		return recovery, err
	}
	var found *content
	if slices.ContainsFunc(names, isStoreFile) {
		found, err = readContent(s.directory, s.identity)
		switch {
		case errors.Is(err, ErrDamaged):
			recovery.Damage = err
			recovery.SetAsidePrefix, err = setFilesAside(s.directory, s.identity, names)
		case err == nil && found.version == 1:
			err = fmt.Errorf("%w: %w", ErrUnsupportedFormat, format1.ErrNeedsConversion)
		case err == nil:
			err = s.adoptFiles(found.manifest, names)
		}
		if err != nil {
			return recovery, err
		}
	}
	if found == nil {
		if found, err = s.createEmpty(); err != nil {
			return recovery, err
		}
	}
	if found.manifestVersion > formatVersion {
		s.manifestVersion.Store(found.manifestVersion)
		s.options.Finalization.Raise(version.Cluster(found.manifestVersion))
	}
	if previousVersion := found.version; previousVersion != formatVersion {
		if s.options.BeforeConversion != nil {
			s.options.BeforeConversion()
		}
		if found, err = s.convertFormat(found); err != nil {
			return recovery, fmt.Errorf("convert from format %d: %w", previousVersion, err)
		}
		recovery.IsConverted = true
	}
	if recovery.TornBytes, err = s.resume(found); err != nil {
		return recovery, err
	}
	if err := s.newReader(found).visitBlocks(replay); err != nil {
		return recovery, fmt.Errorf("replay: %w", err)
	}
	return recovery, nil
}

func (s *Store) newReader(found *content) *reader {
	return &reader{directory: s.directory, identity: s.identity, content: *found}
}

func isStoreFile(name string) bool {
	number, ok := strings.CutPrefix(name, segmentPrefix)
	if !ok {
		number, ok = strings.CutPrefix(name, checkpointPrefix)
	}
	return name == manifestName || ok && number != "" && strings.Trim(number, "0123456789") == ""
}

// createEmpty writes the manifest before any segment, so a segment without one is always damage.
func (s *Store) createEmpty() (*content, error) {
	s.salt = rand.Uint64()
	start := Position{segment: 1, offset: s.headerSize, sequence: 1}
	empty := &content{version: formatVersion, salt: s.salt, manifest: manifest{start: start}, end: start}
	return empty, s.retryWithFreedSpace(func() error { return s.replaceManifest(empty.manifest) })
}

// adoptFiles syncs the live files, which may be a copy that is only in the page cache, and removes the store's other files.
func (s *Store) adoptFiles(live manifest, names []string) error {
	isLive := map[string]bool{}
	for _, name := range append(live.listFileNames(), manifestName) {
		file, err := s.directory.OpenReadOnly(name)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
		isLive[name] = true
	}
	for _, name := range names {
		if name == temporaryManifestName || isStoreFile(name) && !isLive[name] {
			if err := s.directory.Remove(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// resume opens the segments from the end of the log onwards, and returns the torn tail's size.
func (s *Store) resume(found *content) (tornBytes uint64, err error) {
	s.salt, s.manifest, s.end = found.salt, found.manifest, found.end
	s.durable.setManifest(s.manifest)
	s.durable.setEnd(s.end, uint64(len(found.lastRecord)))
	s.isSealed = len(found.lastRecord) <= recordHeaderSize
	s.spares = make(chan segment, len(found.segments)+1)
	for index, stored := range found.segments {
		s.segmentSizes = append(s.segmentSizes, stored.Size)
		number := s.manifest.start.segment + uint64(index)
		s.durable.segmentIDs.Store(number, stored.ID)
		if number < s.end.segment {
			continue
		}
		file, err := s.directory.Open(formatFileName(segmentPrefix, number))
		if err != nil {
			return 0, err
		}
		s.spares <- segment{file: file, number: number, size: stored.Size}
		// After a failed fsync Linux marks the pages clean, so the last record may exist only in the
		// page cache, where another fsync would leave it. Writing it again makes the pages dirty.
		if number == s.end.segment {
			_, err = file.WriteAt(found.lastRecord, int64(s.end.offset)-int64(len(found.lastRecord)))
		}
		if err = cmp.Or(err, writeZeros(io.NewOffsetWriter(file, int64(stored.tailStart)), stored.tailEnd-stored.tailStart)); err != nil {
			return 0, classifyError(err)
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		tornBytes += stored.tailEnd - stored.tailStart
	}
	if len(s.spares) == 0 {
		if err := s.retryWithFreedSpace(func() error { return s.allocateSegment(maxSegmentBytes, false) }); err != nil {
			return 0, err
		}
	}
	s.current = <-s.spares
	return tornBytes, nil
}
