package admission
import "os"
var xt = os.Getenv("X_T") != ""
var tolerated = func() float64 { if os.Getenv("X_L") != "" {return 1.2}; return 1.5}()
var leastAllowance = func() int64 { if os.Getenv("X_F") != "" {return 48*leastCharge}; return minQueue*leastCharge}()
var xd = os.Getenv("X_D") != ""
var xb = os.Getenv("X_B") != ""
var xe = os.Getenv("X_E") != ""
func (w *Write) Paced() bool { return xb && w.endTurn != nil }
