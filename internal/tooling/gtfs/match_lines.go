package gtfs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// minLineSimilarity is the similarity to its own strip below which a route with exactly the tiles of another strip
// counts as that line.
const minLineSimilarity = 0.25

// deployedLine is the strip of a route, or of a part of one, in the topology that is being extended.
type deployedLine struct {
	// baseName is name without routeStripPrefix and the suffix of a part. slug and key are its two halves.
	name, baseName, slug, key string
	tiles                     map[string]bool
	// route is nil unless the feed has the line.
	route *route
}

// listDeployedLines returns the lines of file in the order in which those of one name were numbered.
func listDeployedLines(file *topology.File) []*deployedLine {
	lines := map[string]*deployedLine{}
	for _, overlap := range file.Overlaps {
		for _, strip := range overlap.Strips {
			name, isLine := strings.CutPrefix(strip.Name, routeStripPrefix)
			if !isLine {
				continue
			}
			if lines[name] == nil {
				baseName, _, _ := strings.Cut(name, ".")
				slug, key := splitName(baseName)
				lines[name] = &deployedLine{name: strip.Name, baseName: baseName, slug: slug, key: key, tiles: map[string]bool{}}
			}
			lines[name].tiles[overlap.Tiles[0]], lines[name].tiles[overlap.Tiles[1]] = true, true
		}
	}
	return slices.SortedFunc(maps.Values(lines), func(a, b *deployedLine) int { return compareIDs(a.name, b.name) })
}

// hasNameWithoutID reports whether the release with stored format 1 may have given the line's name to served.
func (d *deployedLine) hasNameWithoutID(served *route) bool {
	return isNumberedName(d.baseName, cmp.Or(makeSlug(served.shortName), makeSlug(served.id), "route"))
}

func (d *deployedLine) isNamedAfter(served *route) bool {
	return served != nil && (d.slug == makeSlug(served.name) || d.hasNameWithoutID(served))
}

// linePair is a line of the feed and a deployed one that have a tile in common.
type linePair struct {
	*line
	deployed *deployedLine
	// similarity is the share of their tiles that both have.
	similarity float64
	// nameRank is 0 if deployed is named after the line's route, and otherwise 1.
	nameRank int
}

// pairLines returns the pairs, the most similar first.
func (t *tiling) pairLines(lines []*line, deployedLines []*deployedLine) (pairs []linePair) {
	for _, planned := range lines {
		for _, deployed := range deployedLines {
			commonCount := 0
			for _, index := range planned.tiles {
				if deployed.tiles[t.tiles[index].name] {
					commonCount++
				}
			}
			if commonCount == 0 {
				continue
			}
			pair := linePair{line: planned, deployed: deployed, similarity: float64(commonCount) / float64(len(planned.tiles)+len(deployed.tiles)-commonCount)}
			if !deployed.isNamedAfter(planned.route) {
				pair.nameRank = 1
			}
			pairs = append(pairs, pair)
		}
	}
	slices.SortStableFunc(pairs, func(a, b linePair) int { return cmp.Or(cmp.Compare(b.similarity, a.similarity), a.nameRank-b.nameRank) })
	return pairs
}

// followLines gives each of lines the name of its deployed strip, even if the feed has renamed its route. It returns a
// description of each route whose ID contradicts its name and its stations.
func (t *tiling) followLines(lines []*line, current *topology.File) (mismatches []string) {
	deployedLines := listDeployedLines(current)
	pairs := t.pairLines(lines, deployedLines)
	hasNamesWithoutIDs := slices.ContainsFunc(current.Tiles, isNamedWithoutID)
	matches, isMatched := map[*route]linePair{}, map[*line]bool{}
	for _, pair := range pairs {
		isIdentified := pair.deployed.key == makeKey(pair.route.id) || hasNamesWithoutIDs && pair.deployed.hasNameWithoutID(pair.route)
		if isIdentified && !isMatched[pair.line] && cmp.Or(pair.deployed.route, pair.route) == pair.route {
			pair.name, pair.deployed.route, isMatched[pair.line], matches[pair.route] = pair.deployed.name, pair.route, true, pair
		}
	}
	// A route has fewer lines than strips once its parts have joined.
	for served, match := range matches {
		for _, deployed := range deployedLines {
			if deployed.route == nil && deployed.baseName == match.deployed.baseName && deployed.key == makeKey(served.id) {
				deployed.route = served
			}
		}
	}
	reasons := map[*route]string{}
	for _, pair := range pairs {
		match, hasStrip := matches[pair.route]
		hasItsName := pair.nameRank == 0 && (!hasStrip || match.nameRank > 0) && !pair.deployed.isNamedAfter(pair.deployed.route)
		hasItsTiles := pair.similarity == 1 && (!hasStrip && pair.deployed.route == nil || hasStrip && match.similarity < minLineSimilarity)
		if hasItsName || hasItsTiles && pair.deployed.route != pair.route {
			reasons[pair.route] = cmp.Or(reasons[pair.route], fmt.Sprintf("appears to be the line of strip %q, which has another route_id", pair.deployed.name))
		}
	}
	for _, planned := range lines {
		_, hasStrip := matches[planned.route]
		key := makeKey(planned.route.id)
		for _, deployed := range deployedLines {
			if !hasStrip && (deployed.route == nil && deployed.key == key || deployed.name == planned.name) {
				reasons[planned.route] = cmp.Or(reasons[planned.route], fmt.Sprintf("has the route_id of strip %q, but not its stations", deployed.name))
			}
		}
	}
	for _, served := range slices.SortedFunc(maps.Keys(reasons), compareRoutes) {
		mismatches = append(mismatches, fmt.Sprintf("route %.80q (%.80s) %s", served.id, served.name, reasons[served]))
	}
	return mismatches
}
