package paged

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type value struct{ revision uint64 }

func (v *value) GetRevision() uint64 { return v.revision }

func TestEveryCopyBehavesLikeItsOwnSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := make([]*value, rapid.IntRange(1, 3*pageSize+1).Draw(t, "length"))
		for index := range first {
			first[index] = new(value)
		}
		models, lists := [][]*value{first}, []List[*value]{NewList(first)}
		for revision := range uint64(5) {
			model, list := slices.Clone(models[revision]), lists[revision].Clone()
			for _, index := range rapid.SliceOf(rapid.IntRange(0, len(first)-1)).Draw(t, "indexes") {
				model[index] = &value{revision + 1}
				list.Set(index, model[index])
			}
			models, lists = append(models, model), append(lists, list)
		}
		last := lists[len(lists)-1]
		for revision, list := range lists {
			if !slices.Equal(list.ToSlice(), models[revision]) {
				t.Fatalf("the list of revision %d differs from its model", revision)
			}
			var expectedIndexes []int
			var expected []*value
			for index, element := range models[len(models)-1] {
				if element != list.At(index) {
					expectedIndexes, expected = append(expectedIndexes, index), append(expected, element)
				}
			}
			if actual := last.ListDifferentIndexes(list); !slices.Equal(actual, expectedIndexes) {
				t.Fatalf("the indexes that differ from revision %d are %v, expected %v", revision, actual, expectedIndexes)
			}
			if actual := last.ListChangedAfter(uint64(revision)); !slices.Equal(actual, expected) {
				t.Fatalf("%d elements have changed after revision %d, expected %d", len(actual), revision, len(expected))
			}
		}
	})
}
