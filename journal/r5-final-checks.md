# The round's last checks

Someone who wrote no product code ran the long checks that CI does not, and played histories with new seeds.
