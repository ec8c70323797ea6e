// Package kubernetes checks deploy/kubernetes against the API's types. It is a module of its own, so that users of the client do
// not download those. rehearse.py runs the manifest.
package kubernetes

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

func decodeStrictly(t *testing.T, text string) (objects []runtime.Object, _ error) {
	scheme := runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(appsv1.AddToScheme, corev1.AddToScheme, policyv1.AddToScheme)
	if err := builder.AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range strings.SplitSeq(text, "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func TestManifestMatchesTheSchemasAndStopsOnePodAtATime(t *testing.T) {
	content, err := os.ReadFile("../../deploy/kubernetes/sheaf.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := decodeStrictly(t, strings.Replace(string(content), "minDomains", "minDomain", 1)); err == nil {
		t.Error("a misspelled field was accepted")
	}
	objects, err := decodeStrictly(t, string(content))
	if err != nil {
		t.Fatal(err)
	}
	service, budget, set := objects[0].(*corev1.Service), objects[1].(*policyv1.PodDisruptionBudget), objects[2].(*appsv1.StatefulSet)
	pod := set.Spec.Template
	container := pod.Spec.Containers[0]
	for name, values := range map[string][2]any{
		"service selector": {service.Spec.Selector, pod.Labels},
		"budget selector":  {budget.Spec.Selector.MatchLabels, pod.Labels},
		"host selector":    {pod.Spec.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].LabelSelector.MatchLabels, pod.Labels},
		"zone selector":    {pod.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels, pod.Labels},
		"zone key":         {pod.Spec.TopologySpreadConstraints[0].TopologyKey, corev1.LabelTopologyZone},
		"service name":     {set.Spec.ServiceName, service.Name},
		"maxUnavailable":   {budget.Spec.MaxUnavailable.String(), "1"},
		"readiness path":   {container.ReadinessProbe.HTTPGet.Path, "/readyz"},
		"sidecar image":    {pod.Spec.Containers[1].Image, container.Image},
		"liveness path":    {container.LivenessProbe.HTTPGet.Path, "/livez"},
	} {
		if !reflect.DeepEqual(values[0], values[1]) {
			t.Errorf("the %s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func readPod(t *testing.T) corev1.PodSpec {
	content, err := os.ReadFile("../../deploy/kubernetes/sheaf.yaml")
	if err != nil {
		t.Fatal(err)
	}
	objects, err := decodeStrictly(t, string(content))
	if err != nil {
		t.Fatal(err)
	}
	return objects[2].(*appsv1.StatefulSet).Spec.Template.Spec
}

// readFiles returns the contents by relative path, without the sidecar's temporary file.
func readFiles(directory string) map[string]string {
	files := map[string]string{}
	_ = filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		if content, err := os.ReadFile(path); err == nil && filepath.Base(path) != ".next" {
			files[strings.TrimPrefix(path, directory+"/")] = string(content)
		}
		return nil
	})
	return files
}

func TestNodeGetsOnlyItsOwnKeysAndTheirUpdates(t *testing.T) {
	pod := readPod(t)
	for _, volume := range pod.Volumes {
		for _, mount := range pod.Containers[0].VolumeMounts {
			if mount.Name == volume.Name && volume.Secret != nil {
				t.Fatalf("the node's container mounts the Secret %q", volume.Secret.SecretName)
			}
		}
	}
	secretDirectory, keyDirectory, credentialsDirectory, script := t.TempDir(), t.TempDir(), t.TempDir(), pod.Containers[1].Command
	sidecar := exec.Command(script[0], script[1:]...)
	sidecar.Env = append(os.Environ(), "POD_NAME=sheaf-1", "SHEAF_CREDENTIALS="+credentialsDirectory, "SECRET_DIRECTORY="+secretDirectory,
		"KEY_DIRECTORY="+keyDirectory)
	if err := sidecar.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = sidecar.Process.Signal(syscall.SIGTERM) // Wait reports a failure.
		if err := sidecar.Wait(); err != nil {
			t.Errorf("the sidecar has ended with %v, expected status 0 after SIGTERM", err)
		}
	}()
	for _, step := range []string{"created", "rotated"} {
		// The Secret of 0971154d has every node's keys, and none of them may reach the node.
		for _, name := range []string{"sheaf-1.peer.key", "sheaf-10.peer.key", "sheaf-10.tls.key"} {
			if err := os.WriteFile(filepath.Join(secretDirectory, name), []byte(name), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		expected := map[string]string{}
		writeFiles := func(directory, expectedPrefix string, names ...string) {
			for _, name := range names {
				expected[expectedPrefix+name] = step + " " + name
				if err := os.WriteFile(filepath.Join(directory, name), []byte(step+" "+name), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		writeFiles(secretDirectory, "", "ca.crt", "cluster.key", "read.sha256", "write.sha256", "admin.sha256")
		writeFiles(keyDirectory, "nodes/sheaf-1/", "tls.key", "tls.crt", "peer.key", "peer.crt")
		for deadline := time.Now().Add(time.Minute); !reflect.DeepEqual(readFiles(credentialsDirectory), expected); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the node has the files %v, expected %v", readFiles(credentialsDirectory), expected)
			}
		}
	}
}
