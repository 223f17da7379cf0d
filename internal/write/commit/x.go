package commit
import "os"
var xp = os.Getenv("X_P") != ""
