package sheaf

import (
	"testing"

	"pgregory.net/rapid"
)

const maxTestMagnitude = 1 << 53

func drawModulus(t *rapid.T) int64 {
	return rapid.OneOf(rapid.Just[int64](0), rapid.Int64Range(3, maxTestMagnitude)).Draw(t, "modulus")
}

func drawValue(t *rapid.T, modulus int64) int64 {
	return Reduce(rapid.Int64Range(-maxTestMagnitude, maxTestMagnitude).Draw(t, "value"), modulus)
}

func drawMap(t *rapid.T, modulus int64) Map {
	return Map{Reversed: rapid.Bool().Draw(t, "reversed"), Offset: drawValue(t, modulus)}
}

func TestMapsFormAGroupOfIsometries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		modulus := drawModulus(t)
		a, b, c := drawMap(t, modulus), drawMap(t, modulus), drawMap(t, modulus)
		x, y := drawValue(t, modulus), drawValue(t, modulus)
		if actual, expected := a.Then(b, modulus).Apply(x, modulus), b.Apply(a.Apply(x, modulus), modulus); actual != expected {
			t.Errorf("composition gives %d, expected %d", actual, expected)
		}
		if left, right := a.Then(b, modulus).Then(c, modulus), a.Then(b.Then(c, modulus), modulus); left != right {
			t.Errorf("composition is not associative: %v and %v", left, right)
		}
		if inverse := a.Invert(modulus); a.Then(inverse, modulus) != (Map{}) || inverse.Then(a, modulus) != (Map{}) {
			t.Errorf("%v is not the inverse of %v", inverse, a)
		}
		if image := a.Apply(x, modulus); modulus != 0 && (image < 0 || image >= modulus) {
			t.Errorf("image %d is outside modulus %d", image, modulus)
		}
		if actual, expected := ComputeDistance(a.Apply(x, modulus), a.Apply(y, modulus), modulus), ComputeDistance(y, x, modulus); actual != expected {
			t.Errorf("distance of the images is %d, expected %d", actual, expected)
		}
	})
}

func TestComputeDistance(t *testing.T) {
	for _, test := range []struct{ a, b, modulus, expected int64 }{
		{3, 10, 0, 7}, {-3, 10, 0, 13}, {1000, 89000, 90000, 2000}, {0, 45000, 90000, 45000}, {5, 5, 7, 0}, {0, 4, 7, 3},
	} {
		if actual := ComputeDistance(test.a, test.b, test.modulus); actual != test.expected {
			t.Errorf("%+v: distance is %d", test, actual)
		}
	}
}
