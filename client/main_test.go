package client

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

func TestMain(m *testing.M) { isolation.RunPackage(m) }
