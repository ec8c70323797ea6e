package credentials

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

func TestExportNeedsACertificateOfTheHostAndCreateKeepsEarlierHosts(t *testing.T) {
	directory, outputDirectory := createDirectory(t), filepath.Join(t.TempDir(), "machine")
	subjects := []Subject{testSubjects[0]}
	for _, address := range []string{"192.0.2.14:8000", "drill.example:8000", "[2001:db8::1]:8000"} {
		moved := []Subject{{"n0", address}}
		if err := Export(directory, outputDirectory, testClusterID, moved, access.RoleNone); err == nil || !strings.Contains(err.Error(), "credentials create") {
			t.Errorf("the export for %s gave the error %v, expected the advice to run 'credentials create'", address, err)
		}
		_, err := Create(directory, testClusterID, moved)
		requireNoError(t, err)
		subjects = append(subjects, moved...)
		requireNoError(t, Export(directory, outputDirectory, testClusterID, subjects, access.RoleNone))
	}
}
