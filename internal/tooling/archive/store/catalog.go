package store

import (
	"errors"
	"io/fs"
	"os"
)

// The catalog spares a replay the reading of every descriptor. It has a frame of varints for each segment, in ascending order:
//
//	| number | run | first batch | next batch | start | end | (lowest timestamp | highest timestamp)... |
//
// It is not synced, and may end early or list deleted segments.

const typicalEntryBytes = 48

func appendCatalogEntry(data []byte, info *segmentInfo) []byte {
	payload := appendNumbers(nil, info.Number, info.Run, info.FirstBatch, info.NextBatch, uint64(info.Start), uint64(info.End))
	for _, bounds := range info.Timestamps {
		payload = appendNumbers(payload, bounds[0], bounds[1])
	}
	return appendFrame(data, 0, payload)
}

// readCatalog returns the valid entries. Any error only makes them fewer.
func (d directory) readCatalog() (infos []segmentInfo) {
	data, _ := os.ReadFile(d.getPath(catalogName))
	infos = make([]segmentInfo, 0, len(data)/typicalEntryBytes)
	for payload, rest, isValid := cutFrame(data, 0); isValid; payload, rest, isValid = cutFrame(rest, 0) {
		entry := decoder{data: string(payload)}
		info := segmentInfo{
			Number: entry.readNumber(), Run: entry.readNumber(), FirstBatch: entry.readNumber(), NextBatch: entry.readNumber(),
			Start: int64(entry.readNumber()), End: int64(entry.readNumber()),
		}
		for len(entry.data) > 0 {
			info.Timestamps = append(info.Timestamps, timestampRange{entry.readNumber(), entry.readNumber()})
		}
		infos = append(infos, info)
	}
	return infos
}

// listSealedSegments returns the segments that have a valid descriptor, in ascending order. Unless isExact is set, it may also
// return deleted ones. It passes the error of each invalid descriptor to warn.
func (d directory) listSealedSegments(isExact bool, warn func(error)) (infos []segmentInfo, _ error) {
	cached := d.readCatalog()
	if len(cached) > 0 && !isExact {
		last := cached[len(cached)-1].Number
		if d.hasSegmentFile(descriptorDirectory, last) && !d.hasSegmentFile(descriptorDirectory, last+1) {
			return cached, nil
		}
	}
	numbers, err := d.listSegments(descriptorDirectory)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		for len(cached) > 0 && cached[0].Number < number {
			cached = cached[1:]
		}
		if len(cached) > 0 && cached[0].Number == number {
			infos = append(infos, cached[0])
			continue
		}
		described, err := d.readDescriptor(number, nil)
		if err == nil {
			infos = append(infos, described.segmentInfo)
		} else if !errors.Is(err, fs.ErrNotExist) {
			warn(err)
		}
	}
	return infos, nil
}

// rewriteCatalog makes the catalog list exactly the sealed segments.
func (d directory) rewriteCatalog(warn func(error)) error {
	infos, err := d.listSealedSegments(true, warn)
	if err != nil {
		return err
	}
	var data []byte
	for index := range infos {
		data = appendCatalogEntry(data, &infos[index])
	}
	return replaceContent(d.getPath(catalogName), data)
}

// extendCatalog adds the last sealed segment.
func (d directory) extendCatalog(info *segmentInfo, warn func(error)) error {
	file, err := os.OpenFile(d.getPath(catalogName), os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return d.rewriteCatalog(warn)
	} else if err != nil {
		return err
	}
	_, err = file.Write(appendCatalogEntry(nil, info))
	return errors.Join(err, file.Close())
}
