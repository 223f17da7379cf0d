# The independent check and the mixed history allow what lanes change

**The scenario `storeless`** demanded 503 for the very next write once no node has the store. Under a cut that drops packets it got 504 after 2.5 s, since its PUT may have been stored.
That write may now get 504 within the same 5 s, if the answer says that it had gone to an uploader. Its repeat must then land, and be in the table once. The load, the faults and the other demands are the same.

**The mixed history's judge** demanded that every listing of a version is the same. One that a replay has made again may now have another ticket and node, and nothing else. Tickets still must not fall.

Checked by someone who did not write the change: both are weaker, because the product promises less. `storeless` no longer demands a sure refusal of that write, and allows the 504 under a cut that resets too.
The changelog names this break, a 200 still fails, and the repeat is a new demand. The judge excuses only the node and ticket of a listing whose node is `replay`. Neither can hide a lost or doubled row.
