# Where the time went in a quarter of opening night, on 56 machines at `2431443f`

From `scripts/where-time-goes`. [The account of the run](opening-night.md) has the method.

### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 35.9 s, the switch | 1,011 | 0 | 458 | 1,354 | 6,229 | 13,463 | 205 | 340 |
| 10 to 29 s | 9,634 | 0 | 380 | 673 | 1,632 | 5,080 | 205 | 270 |
| 29 to 42 s | 6,471 | 0 | 420 | 1,165 | 9,029 | 13,463 | 205 | 340 |
| 42 to 80 s | 15,196 | 0 | 496 | 1,432 | 6,928 | 19,697 | 128 | 340 |
| 80 to 120 s | 5,013 | 0 | 1,592 | 12,328 | 32,101 | 52,544 | 128 | 340 |
| 120 to 140 s | 2,522 | 0 | 1,928 | 11,573 | 17,159 | 24,323 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 35.9 s, the switch, typical | 2 | 55 | 60 | 61 | 278 | 0 |
| Around 35.9 s, the switch, slowest 1% | 0 | 77 | 864 | 1,325 | 6,323 | 0 |
| 10 to 29 s, typical | 1 | 48 | 51 | 51 | 229 | 0 |
| 10 to 29 s, slowest 1% | 1 | 56 | 215 | 181 | 2,076 | 0 |
| 29 to 42 s, typical | 2 | 58 | 61 | 61 | 239 | 0 |
| 29 to 42 s, slowest 1% | 1 | 133 | 561 | 2,946 | 7,052 | 0 |
| 42 to 80 s, typical | 1 | 56 | 68 | 65 | 305 | 0 |
| 42 to 80 s, slowest 1% | 2 | 127 | 216 | 3,128 | 5,153 | 0 |
| 80 to 120 s, typical | 2 | 68 | 130 | 105 | 1,299 | 0 |
| 80 to 120 s, slowest 1% | 3 | 315 | 290 | 38,256 | 134 | 0 |
| 120 to 140 s, typical | 5 | 90 | 162 | 170 | 1,518 | 0 |
| 120 to 140 s, slowest 1% | 6 | 91 | 153 | 5,528 | 13,483 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 35.9 s, the switch | america 64%, asia 36% | server:5 64%, server:12 36% | more than one 64%, one 36% |
| 10 to 29 s | asia 75%, america 25% | server:8 54%, server:5 21% | one 73%, more than one 27% |
| 29 to 42 s | america 92%, asia 8% | server:5 92%, server:12 8% | more than one 94%, one 6% |
| 42 to 80 s | america 74%, asia 25% | server:5 74%, server:12 13% | one 55%, more than one 45% |
| 80 to 120 s | asia 63%, america 24% | server:8 59%, server:3 20% | more than one 100% |
| 120 to 140 s | asia 77%, america 23% | server:4 77%, server:9 12% | more than one 96%, one 4% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 35.8 s, the switch | 4,999 | 0 | 404 | 1,445 | 9,134 | 14,480 | 205 | 340 |
| 10 to 29 s | 35,014 | 0 | 310 | 755 | 1,949 | 6,180 | 205 | 270 |
| 29 to 42 s | 32,580 | 0 | 369 | 1,139 | 9,483 | 17,081 | 205 | 340 |
| 42 to 80 s | 57,829 | 0 | 441 | 1,415 | 13,306 | 39,340 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 35.8 s, the switch, typical | 4 | 60 | 65 | 68 | 206 | 0 |
| Around 35.8 s, the switch, slowest 1% | 1 | 99 | 904 | 8,479 | 577 | 319 |
| 10 to 29 s, typical | 2 | 49 | 52 | 53 | 155 | 0 |
| 10 to 29 s, slowest 1% | 2 | 61 | 158 | 162 | 1,417 | 1,040 |
| 29 to 42 s, typical | 2 | 60 | 67 | 65 | 176 | 0 |
| 29 to 42 s, slowest 1% | 2 | 110 | 490 | 9,756 | 1,175 | 245 |
| 42 to 80 s, typical | 2 | 55 | 67 | 66 | 252 | 0 |
| 42 to 80 s, slowest 1% | 2 | 114 | 131 | 13,392 | 183 | 587 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 35.8 s, the switch | america 94%, asia 6% | server:5 94%, server:12 6% | more than one 100% |
| 10 to 29 s | asia 68%, america 32% | server:4 25%, server:5 23% | one 90%, more than one 10% |
| 29 to 42 s | america 100%, asia 0% | server:5 100%, server:12 0% | more than one 99%, one 1% |
| 42 to 80 s | america 99%, europe 0% | server:5 99%, server:1 0% | more than one 100%, one 0% |

### Machines, %

| 10 to 29 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 19; 22; 45 | 7; 9; 13 | 9; 37; 50 | 61; 80; 81 | 10; 20; 51 | 0; 0; 0 | 1; 1; 1 | 6; 8; 8 |
| server-5, alone (5) | 21; 28; 28 | 11; 14; 14 | 7; 44; 44 | 53; 66; 66 | 17; 26; 26 | 3; 7; 7 | 7; 14; 14 | 3; 3; 3 |
| server-6, alone (5) | 6; 10; 10 | 4; 8; 8 | 5; 23; 23 | 86; 92; 92 | 2; 7; 7 | 1; 1; 1 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 6; 6; 6 | 6; 8; 8 | 4; 12; 12 | 84; 84; 84 | 2; 3; 3 | 0; 0; 0 | 2; 2; 2 | 1; 1; 1 |
| shared by servers (21) | 44; 58; 63 | 15; 20; 21 | 11; 33; 52 | 24; 43; 48 | 46; 73; 81 | 2; 4; 8 | 13; 14; 15 | 7; 9; 10 |

| 29 to 42 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 27; 32; 57 | 8; 10; 17 | 12; 38; 54 | 51; 66; 68 | 20; 36; 69 | 0; 0; 0 | 2; 2; 2 | 11; 14; 14 |
| server-5, alone (5) | 17; 24; 24 | 12; 13; 13 | 5; 23; 23 | 62; 70; 70 | 9; 15; 15 | 2; 3; 3 | 6; 10; 10 | 2; 3; 3 |
| server-6, alone (5) | 17; 20; 20 | 8; 9; 9 | 6; 12; 12 | 70; 76; 76 | 9; 13; 13 | 1; 2; 2 | 7; 9; 9 | 2; 3; 3 |
| server-7, alone (3) | 7; 7; 7 | 7; 8; 8 | 8; 16; 16 | 78; 83; 83 | 2; 4; 4 | 0; 1; 1 | 3; 4; 4 | 1; 2; 2 |
| shared by servers (21) | 48; 61; 65 | 17; 21; 22 | 9; 29; 43 | 21; 43; 50 | 62; 76; 82 | 2; 4; 6 | 18; 23; 24 | 9; 11; 12 |

| 42 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 29; 33; 56 | 8; 11; 16 | 14; 38; 42 | 46; 62; 70 | 23; 38; 64 | 0; 0; 0 | 2; 2; 3 | 10; 14; 15 |
| server-5, alone (5) | 6; 9; 9 | 8; 9; 9 | 6; 22; 22 | 78; 89; 89 | 3; 5; 5 | 1; 1; 1 | 1; 2; 2 | 1; 1; 1 |
| server-6, alone (5) | 28; 31; 31 | 13; 15; 15 | 9; 36; 36 | 48; 70; 70 | 21; 37; 37 | 2; 4; 4 | 16; 19; 19 | 3; 3; 3 |
| server-7, alone (3) | 6; 6; 6 | 6; 7; 7 | 3; 4; 4 | 84; 88; 88 | 2; 2; 2 | 0; 0; 0 | 3; 3; 3 | 1; 2; 2 |
| shared by servers (21) | 47; 62; 68 | 17; 21; 22 | 10; 25; 42 | 22; 44; 47 | 59; 78; 86 | 2; 4; 6 | 18; 23; 23 | 9; 11; 13 |

| 80 to 120 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 31; 37; 59 | 8; 10; 16 | 14; 30; 49 | 45; 64; 68 | 26; 49; 69 | 0; 0; 0 | 2; 3; 3 | 8; 8; 9 |
| server-5, alone (5) | 8; 10; 10 | 9; 10; 10 | 3; 40; 40 | 78; 86; 86 | 3; 11; 11 | 0; 2; 2 | 1; 2; 2 | 1; 1; 1 |
| server-6, alone (5) | 29; 34; 34 | 8; 18; 18 | 4; 45; 45 | 49; 91; 91 | 21; 48; 48 | 1; 3; 3 | 17; 24; 24 | 4; 5; 5 |
| server-7, alone (3) | 8; 8; 8 | 8; 10; 10 | 6; 13; 13 | 78; 82; 82 | 3; 3; 3 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (21) | 50; 69; 72 | 17; 20; 21 | 6; 15; 42 | 21; 79; 80 | 64; 85; 89 | 2; 3; 7 | 12; 17; 18 | 7; 9; 9 |

| 120 to 140 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 36; 44; 61 | 11; 13; 17 | 11; 27; 48 | 42; 57; 70 | 32; 57; 72 | 0; 0; 0 | 3; 8; 9 | 8; 10; 10 |
| server-5, alone (5) | 8; 11; 11 | 8; 10; 10 | 7; 50; 50 | 72; 85; 85 | 4; 15; 15 | 1; 3; 3 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 31; 35; 35 | 17; 19; 19 | 7; 60; 60 | 44; 48; 48 | 29; 45; 45 | 1; 4; 4 | 19; 30; 30 | 5; 7; 7 |
| server-7, alone (3) | 9; 9; 9 | 8; 8; 8 | 5; 6; 6 | 79; 81; 81 | 3; 3; 3 | 0; 0; 0 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (21) | 52; 69; 72 | 20; 30; 53 | 7; 16; 45 | 17; 38; 50 | 72; 89; 89 | 2; 5; 48 | 12; 17; 18 | 8; 13; 15 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 56 | 2 | 15 | 42 | machine 3 |
| built | 56 | 81 | 83 | 84 | machine 41 |
| starting the named servers and their witnesses | 13 | 82 | 83 | 83 | machine 11 |
| copying to the standbys | 1 | 40 | 40 | 40 | machine 0 |
| the standbys are whole | 1 | 0 | 0 | 0 | machine 0 |
| starting servers | 56 | 10 | 10 | 11 | machine 48 |
| bringing members online | 56 | 32 | 33 | 35 | machine 55 |
| time zero is | 56 | 0 | 0 | 0 | machine 28 |
| running in | 56 | 210 | 211 | 212 | machine 37 |

