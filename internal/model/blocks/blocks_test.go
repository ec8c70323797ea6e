package blocks

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

func makeEntry(number int) Entry {
	return Entry{Text: []byte(strconv.Itoa(number)), Keys: []Key{Key(number), Key(1_000_000 + number%10)}}
}

func buildList(previous List, numbers []int) List {
	builder := NewBuilder(previous)
	for _, number := range numbers {
		builder.Add(makeEntry(number))
	}
	return builder.Finish()
}

func listNumbers(count int) []int {
	numbers := make([]int, count)
	for index := range numbers {
		numbers[index] = index
	}
	return numbers
}

// editNumbers inserts, deletes or moves a run. Each inserted number is new.
func editNumbers(t *rapid.T, numbers []int, revision int) []int {
	start := rapid.IntRange(0, len(numbers)).Draw(t, "start")
	end := rapid.IntRange(start, len(numbers)).Draw(t, "end")
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		return slices.Concat(numbers[:start], []int{1000 + revision}, numbers[start:])
	case 1:
		return slices.Concat(numbers[:start], numbers[min(end, start+100):])
	default:
		return slices.Concat(numbers[:start], numbers[end:], numbers[start:end])
	}
}

func TestDeltaAppliesToEveryRevisionFromItsFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers, lists := listNumbers(600), []List{nil}
		for revision := 1; revision <= 6; revision++ {
			previous := lists[revision-1]
			lists = append(lists, buildList(previous, numbers).Stamp(previous, uint64(revision)))
			numbers = editNumbers(t, numbers, revision)
		}
		target := lists[len(lists)-1]
		for from := range lists {
			for revision := from; revision < len(lists); revision++ {
				d := codec.Decoder{Input: target.AppendDelta(nil, uint64(from))}
				if actual := lists[revision].ReadDelta(&d); d.Err != nil || d.HasMore() || !reflect.DeepEqual(actual, target) {
					t.Fatalf("the delta from revision %d gives another list at revision %d, and the error %v", from, revision, d.Err)
				}
			}
		}
	})
}

func TestDeltaIsRefusedByAListOfAnotherHistory(t *testing.T) {
	numbers := listNumbers(2000)
	first := buildList(nil, numbers).Stamp(nil, 1)
	second := buildList(first, append(numbers, 5000)).Stamp(first, 2)
	d := codec.Decoder{Input: second.AppendDelta(nil, 1)}
	numbers[1000] = 6000
	if buildList(nil, numbers).Stamp(nil, 1).ReadDelta(&d); d.Err == nil {
		t.Error("the delta was accepted")
	}
}

func TestImporterGivesTheBlocksOfABuilderAndConvertsOnlyNewText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous, conversionCount := buildList(nil, listNumbers(900)), 0
		importer := NewImporter(previous, func(text []byte) (Entry, error) {
			conversionCount++
			number, err := strconv.Atoi(strings.TrimSpace(string(text)))
			return makeEntry(number), err
		})
		numbers := editNumbers(t, listNumbers(900), 0)
		paddedIndex := rapid.IntRange(0, len(numbers)).Draw(t, "paddedIndex")
		for index, number := range numbers {
			text := strconv.Itoa(number)
			if index == paddedIndex {
				text += " "
			}
			if err := importer.Add([]byte(text)); err != nil {
				t.Fatal(err)
			}
		}
		actual, err := importer.Finish()
		if err != nil || !reflect.DeepEqual(actual, buildList(nil, numbers)) || conversionCount >= len(numbers) {
			t.Fatalf("the list differs, or %d of %d entries were converted; the error is %v", conversionCount, len(numbers), err)
		}
	})
}

func TestSelectYieldsTheEntriesOfItsKeysWithTheirIndexes(t *testing.T) {
	var keys KeySet
	keys.Add(3, 700, 701, 9000)
	var actual []string
	err := buildList(nil, listNumbers(1000)[1:]).Select(&keys, func(index int, entry Entry) error {
		actual = append(actual, fmt.Sprintf("%d:%s", index, entry.Text))
		return nil
	})
	if expected := []string{"2:3", "699:700", "700:701"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the entries are %q with the error %v, expected %q", actual, err, expected)
	}
}
