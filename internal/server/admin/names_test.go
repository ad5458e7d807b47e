package admin

import "testing"

func TestInvisibleCharactersMakeNoOtherPerson(t *testing.T) {
	const name = "Ola Nordmann"
	for other, expected := range map[string]bool{"Ola  Nordmann": true, "Ola\u00a0Nord\u200bmann": true, "\ufeffola nordmann\u00ad": true, "OlaNordmann": false} {
		if IsSamePerson(name, other) != expected || (foldName(name) == foldName(other)) != expected || newCachingComparison()(name, other) != expected {
			t.Errorf("the comparisons of %q with %q are not all %t", name, other, expected)
		}
	}
}
