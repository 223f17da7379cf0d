package auth

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

func TestAClientsTokenNeverBecomesTheFirst(t *testing.T) {
	derive := func() string {
		tr, err := trust.New(trust.NewSecret())
		if err != nil {
			t.Fatal(err)
		}
		return tr.AdminToken()
	}
	own, client := derive(), markKey("key").newSecret()
	for chosen, taken := range map[string]bool{"": true, own: true, "chosen": true, client: false, " " + client: false, derive(): false} {
		if err := CheckFirstToken(chosen, own); (err == nil) != taken {
			t.Errorf("%q got %v", chosen, err)
		}
	}
}
