package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// SendFault makes the 'sheaf dev' whose dashboard is at address apply fault, and returns what it did.
func SendFault(ctx context.Context, address, credentialsDirectory string, fault Fault) (string, error) {
	if !topology.IsLoopbackAddress(address) {
		return "", fmt.Errorf("--dashboard-address is %q, expected a loopback host and a port", address)
	}
	body, err := json.Marshal(fault)
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+faultsPath, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	if credentialsDirectory != "" {
		loaded, err := credentials.LoadClient(credentialsDirectory)
		if err != nil {
			return "", err
		}
		request.Header.Set("Authorization", "Bearer "+loaded.Token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", fmt.Errorf("no 'sheaf dev' answered at --dashboard-address %s: %w", address, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxFaultMessageBytes))
	message := strings.TrimSpace(string(content))
	if err == nil && response.StatusCode != http.StatusOK {
		return "", errors.New(message)
	}
	return message, err
}
