package daemon

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

func TestMain(m *testing.M) { isolation.RunPackageOnDisk(m) }
