package topology

import "testing"

func TestIdentityIsParsedOnlyInItsPrintedForm(t *testing.T) {
	for _, origin := range []uint64{1, 0xabc, 1<<64 - 1} {
		if actual, err := ParseIdentity(FormatIdentity(origin)); actual != origin || err != nil {
			t.Errorf("origin %x is parsed as %x with error %v", origin, actual, err)
		}
	}
	for _, text := range []string{"", "abc", "0000000000000000", "0x00000000000abc", "+000000000000abc", "00000000000000abc", "000000000000_abc"} {
		if origin, err := ParseIdentity(text); err == nil {
			t.Errorf("%q is parsed as %x, expected an error", text, origin)
		}
	}
}
