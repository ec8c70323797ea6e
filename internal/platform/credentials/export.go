package credentials

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// Export makes outputDirectory hold exactly what the nodes of subjects need of directory, and the token of role unless that is RoleNone.
// It deletes another file only if directory has an equal one, and otherwise fails before it changes anything.
func Export(directory, outputDirectory, clusterID string, subjects []Subject, role access.Role) error {
	if outputDirectory == "" {
		return errors.New("the output directory is empty, expected a path")
	}
	contents, err := readMachineFiles(directory, clusterID, subjects, role)
	if err != nil {
		return err
	}
	surplusPaths, err := listSurplusPaths(directory, outputDirectory, contents)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		if err := writeFile(filepath.Join(outputDirectory, path), contents[path]); err != nil {
			return err
		}
	}
	for _, path := range slices.Backward(surplusPaths) {
		if err := os.Remove(filepath.Join(outputDirectory, path)); err != nil {
			return err
		}
	}
	return nil
}

// FindExportedRole returns the role of the token that an earlier Export has written to outputDirectory, or RoleNone. A directory
// with several tokens is no export.
func FindExportedRole(outputDirectory string) access.Role {
	var roles []access.Role
	for role := access.RoleRead; role < access.RoleCount; role++ {
		if !isMissing(getTokenPath(outputDirectory, role)) {
			roles = append(roles, role)
		}
	}
	if len(roles) != 1 {
		return access.RoleNone
	}
	return roles[0]
}

// listMachinePaths returns the relative paths of the files that the nodes read.
func listMachinePaths(nodeNames []string) []string {
	paths := []string{authorityCertificateFile, clusterKeyFile}
	for role := access.RoleRead; role < access.RoleCount; role++ {
		paths = append(paths, getHashPath("", role))
	}
	for _, nodeName := range nodeNames {
		for _, fileName := range []string{tlsKeyFile, tlsCertificateFile, peerKeyFile, peerCertificateFile} {
			paths = append(paths, filepath.Join(getNodeDirectory("", nodeName), fileName))
		}
	}
	return paths
}

// readMachineFiles returns the contents by relative path.
func readMachineFiles(directory, clusterID string, subjects []Subject, role access.Role) (map[string][]byte, error) {
	var nodeNames []string
	for _, subject := range subjects {
		node, err := LoadNode(directory, clusterID, subject.Name)
		if err == nil {
			err = node.CheckHost(subject)
		}
		if err != nil {
			return nil, err
		}
		nodeNames = append(nodeNames, subject.Name)
	}
	paths := listMachinePaths(nodeNames)
	if isOptionalHashFile(directory, access.RoleAdmin) {
		paths = slices.DeleteFunc(paths, func(path string) bool { return path == getHashPath("", access.RoleAdmin) })
	}
	if role != access.RoleNone {
		paths = append(paths, getTokenPath("", role))
	}
	contents := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(filepath.Join(directory, path))
		if err != nil {
			return nil, err
		}
		contents[path] = content
	}
	return contents, nil
}

// listSurplusPaths returns the relative paths in outputDirectory that contents does not need, each directory before its entries.
func listSurplusPaths(directory, outputDirectory string, contents map[string][]byte) (surplusPaths []string, _ error) {
	if isMissing(outputDirectory) {
		return nil, nil
	}
	source, err := os.Stat(directory)
	if err != nil {
		return nil, err
	}
	isNeeded := map[string]bool{".": true}
	for path := range contents {
		for ; path != "."; path = filepath.Dir(path) {
			isNeeded[path] = true
		}
	}
	output := os.DirFS(outputDirectory)
	err = fs.WalkDir(output, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := fs.Stat(output, path)
		switch {
		case err != nil:
			return err
		case os.SameFile(info, source):
			return fmt.Errorf("it is or contains the credentials directory %s, expected a separate one", directory)
		case isNeeded[path]:
			return nil
		case !entry.IsDir() && !haveEqualContent(filepath.Join(directory, path), filepath.Join(outputDirectory, path)):
			return fmt.Errorf("%q is not one of the machine's files, and %s has no copy of it; move or delete it", path, directory)
		}
		surplusPaths = append(surplusPaths, path)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("output directory %s: %w", outputDirectory, err)
	}
	return surplusPaths, nil
}

func haveEqualContent(firstPath, secondPath string) bool {
	first, err := os.ReadFile(firstPath)
	if err != nil {
		return false
	}
	second, err := os.ReadFile(secondPath)
	return err == nil && bytes.Equal(first, second)
}
