// Package kubernetes checks deploy/kubernetes against the API's types. It is a module of its own, so that users of the client do
// not download those. rehearse.py runs the manifest.
package kubernetes

import (
	"os"
	"reflect"
	"strings"
	"testing"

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
		"liveness path":    {container.LivenessProbe.HTTPGet.Path, "/livez"},
	} {
		if !reflect.DeepEqual(values[0], values[1]) {
			t.Errorf("the %s is %v, expected %v", name, values[0], values[1])
		}
	}
}
