package gtfs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// maxSlugBytes lets the longest name, that of a border strip, hold four station names with suffixes.
const maxSlugBytes = 36

// nameSet hands out distinct names.
type nameSet map[string]int

// reserve returns the slug of the first candidate that has one, with a number if it is already taken.
func (s nameSet) reserve(candidates ...string) string {
	var slug string
	for _, candidate := range candidates {
		slug = cmp.Or(slug, makeSlug(candidate))
	}
	// A slug has no underscore, so a numbered name cannot equal another slug.
	if s[slug]++; s[slug] > 1 {
		return fmt.Sprintf("%s_%d", slug, s[slug])
	}
	return slug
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
