package gtfs

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"
)

// maxSlugBytes and maxKeyBytes keep the longest name, that of a border strip between two added tiles,
// within topology.MaxNameBytes.
const (
	maxSlugBytes = 36
	maxKeyBytes  = 16
)

// plainIDPattern excludes the separators of composed names: "_", "." and "--".
var plainIDPattern = regexp.MustCompile(`^[A-Za-z0-9]+(-[A-Za-z0-9]+)*$`)

// makeKey returns a stop_id or route_id unchanged if it is short and plain, and otherwise its hash.
func makeKey(id string) string {
	if len(id) <= maxKeyBytes && plainIDPattern.MatchString(id) {
		return id
	}
	return fmt.Sprintf("_%012x", xxh3.HashString(id)>>16)
}

// makeName names a station or a route. Stored data refers to the result, so it must not depend on any
// other entry of the feed: the key is appended even if displayName is unique today.
func makeName(displayName, id string) string {
	if slug := makeSlug(displayName); slug != "" && displayName != makeKey(id) {
		return slug + "_" + makeKey(id)
	}
	return makeKey(id)
}

// splitName returns the two halves of a result of makeName. A name that is only a key also serves as the slug.
func splitName(name string) (slug, key string) {
	if slug, key, hasSlug := strings.Cut(name, "_"); hasSlug && slug != "" {
		return slug, key
	}
	return makeSlug(name), name
}

// makeSlug returns the lower-case words of text, without accents and joined by hyphens, so that the
// result needs no quotes in a shell.
func makeSlug(text string) string {
	letters := slices.DeleteFunc([]rune(norm.NFD.String(strings.ToLower(text))), isAccent)
	words := strings.FieldsFunc(norm.NFC.String(string(letters)), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark)
	})
	slug := strings.Join(words, "-")
	return strings.TrimSuffix(strings.ToValidUTF8(slug[:min(len(slug), maxSlugBytes)], ""), "-")
}

// isAccent reports whether character is in the block Combining Diacritical Marks. The marks of other
// scripts are vowels or change the consonant, so they stay.
func isAccent(character rune) bool { return character >= 0x300 && character <= 0x36f }
