# Where the time went in a quarter of opening night, on 73 machines at `2431443f`

From `scripts/where-time-goes`. [The account of the run](opening-night.md) has the method.

### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 35.3 s, the switch | 1,016 | 0 | 395 | 749 | 1,289 | 1,699 | 205 | 340 |
| 10 to 29 s | 9,634 | 0 | 356 | 529 | 854 | 1,978 | 205 | 270 |
| 29 to 42 s | 6,471 | 0 | 370 | 621 | 984 | 1,873 | 205 | 340 |
| 42 to 80 s | 15,196 | 0 | 391 | 656 | 1,088 | 9,860 | 128 | 340 |
| 80 to 120 s | 5,013 | 0 | 847 | 3,282 | 14,970 | 32,931 | 128 | 340 |
| 120 to 140 s | 2,522 | 0 | 457 | 1,487 | 4,145 | 10,157 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 35.3 s, the switch, typical | 1 | 52 | 50 | 57 | 234 | 0 |
| Around 35.3 s, the switch, slowest 1% | 2 | 54 | 55 | 52 | 1,210 | 0 |
| 10 to 29 s, typical | 1 | 46 | 46 | 45 | 219 | 0 |
| 10 to 29 s, slowest 1% | 1 | 99 | 125 | 141 | 699 | 0 |
| 29 to 42 s, typical | 1 | 50 | 50 | 52 | 218 | 0 |
| 29 to 42 s, slowest 1% | 1 | 81 | 97 | 99 | 885 | 0 |
| 42 to 80 s, typical | 1 | 51 | 53 | 56 | 231 | 0 |
| 42 to 80 s, slowest 1% | 1 | 97 | 113 | 295 | 913 | 0 |
| 80 to 120 s, typical | 1 | 51 | 50 | 51 | 693 | 0 |
| 80 to 120 s, slowest 1% | 2 | 1,511 | 845 | 19,767 | 48 | 0 |
| 120 to 140 s, typical | 1 | 52 | 52 | 52 | 301 | 0 |
| 120 to 140 s, slowest 1% | 4 | 96 | 86 | 6,106 | 32 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 35.3 s, the switch | asia 91%, america 9% | server:11 27%, server:8 18% | one 100% |
| 10 to 29 s | asia 61%, europe 27% | server:1 21%, server:12 11% | one 58%, more than one 42% |
| 29 to 42 s | asia 80%, europe 17% | server:12 18%, server:1 15% | one 86%, more than one 14% |
| 42 to 80 s | asia 80%, europe 11% | server:12 13%, server:4 9% | one 80%, more than one 20% |
| 80 to 120 s | provider 100% | server:2 71%, server:55 4% | more than one 100% |
| 120 to 140 s | provider 100% | server:2 100% | more than one 100% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 35.2 s, the switch | 4,990 | 0 | 344 | 868 | 2,221 | 3,947 | 205 | 340 |
| 10 to 29 s | 35,014 | 0 | 302 | 564 | 1,367 | 2,941 | 205 | 270 |
| 29 to 42 s | 32,580 | 0 | 318 | 774 | 1,840 | 5,342 | 205 | 340 |
| 42 to 80 s | 57,829 | 0 | 322 | 700 | 1,619 | 36,348 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 35.2 s, the switch, typical | 2 | 53 | 54 | 53 | 183 | 0 |
| Around 35.2 s, the switch, slowest 1% | 2 | 74 | 78 | 134 | 846 | 1,620 |
| 10 to 29 s, typical | 1 | 47 | 47 | 48 | 159 | 0 |
| 10 to 29 s, slowest 1% | 2 | 75 | 87 | 404 | 394 | 805 |
| 29 to 42 s, typical | 2 | 50 | 51 | 51 | 165 | 0 |
| 29 to 42 s, slowest 1% | 2 | 79 | 92 | 305 | 780 | 1,189 |
| 42 to 80 s, typical | 2 | 52 | 55 | 55 | 160 | 0 |
| 42 to 80 s, slowest 1% | 2 | 69 | 73 | 72 | 626 | 1,488 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 35.2 s, the switch | asia 74%, europe 26% | server:1 26%, server:8 10% | one 92%, more than one 8% |
| 10 to 29 s | asia 42%, america 26% | server:9 21%, server:1 14% | one 76%, more than one 24% |
| 29 to 42 s | asia 50%, europe 47% | server:1 46%, server:12 5% | one 88%, more than one 12% |
| 42 to 80 s | asia 71%, europe 20% | server:1 10%, server:4 8% | one 90%, more than one 10% |

### Machines, %

| 10 to 29 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 19; 22; 23 | 8; 10; 10 | 8; 32; 42 | 66; 73; 76 | 9; 16; 23 | 0; 0; 0 | 1; 1; 1 | 6; 8; 8 |
| server-1, alone (3) | 17; 18; 18 | 11; 11; 11 | 18; 43; 43 | 55; 65; 65 | 8; 21; 21 | 4; 7; 7 | 3; 8; 8 | 2; 5; 5 |
| server-4, alone (1) | 9; 9; 9 | 9; 9; 9 | 11; 11; 11 | 70; 70; 70 | 4; 4; 4 | 0; 0; 0 | 7; 7; 7 | 3; 3; 3 |
| server-5, alone (5) | 23; 29; 29 | 12; 15; 15 | 11; 42; 42 | 54; 57; 57 | 17; 23; 23 | 3; 6; 6 | 7; 15; 15 | 3; 3; 3 |
| server-6, alone (5) | 6; 10; 10 | 6; 9; 9 | 8; 20; 20 | 81; 89; 89 | 2; 4; 4 | 1; 1; 1 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 6; 7; 7 | 7; 9; 9 | 11; 16; 16 | 75; 88; 88 | 3; 4; 4 | 1; 1; 1 | 2; 2; 2 | 1; 1; 1 |
| shared by servers (34) | 29; 38; 46 | 13; 16; 20 | 16; 48; 55 | 43; 57; 71 | 28; 56; 61 | 1; 8; 8 | 7; 9; 10 | 4; 5; 6 |

| 29 to 42 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 31; 35; 35 | 10; 11; 12 | 9; 38; 43 | 51; 58; 64 | 20; 35; 42 | 0; 0; 0 | 2; 2; 2 | 12; 15; 15 |
| server-1, alone (3) | 17; 19; 19 | 11; 11; 11 | 17; 44; 44 | 56; 69; 69 | 9; 23; 23 | 4; 8; 8 | 4; 9; 9 | 3; 6; 6 |
| server-4, alone (1) | 13; 13; 13 | 11; 11; 11 | 7; 7; 7 | 70; 70; 70 | 5; 5; 5 | 0; 0; 0 | 14; 14; 14 | 4; 4; 4 |
| server-5, alone (5) | 19; 24; 24 | 12; 14; 14 | 5; 42; 42 | 59; 65; 65 | 15; 22; 22 | 2; 5; 5 | 6; 10; 10 | 2; 3; 3 |
| server-6, alone (5) | 19; 20; 20 | 10; 11; 11 | 8; 43; 43 | 61; 70; 70 | 14; 23; 23 | 1; 3; 3 | 9; 10; 10 | 2; 3; 3 |
| server-7, alone (3) | 7; 7; 7 | 7; 7; 7 | 2; 6; 6 | 83; 85; 85 | 2; 3; 3 | 0; 0; 0 | 3; 4; 4 | 1; 2; 2 |
| shared by servers (34) | 31; 40; 48 | 13; 17; 20 | 16; 42; 52 | 41; 57; 66 | 29; 55; 60 | 1; 3; 7 | 11; 15; 17 | 5; 6; 7 |

| 42 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 29; 34; 35 | 10; 12; 12 | 13; 36; 51 | 47; 55; 62 | 21; 30; 41 | 0; 0; 0 | 2; 2; 2 | 10; 14; 14 |
| server-1, alone (3) | 17; 19; 19 | 11; 11; 11 | 19; 44; 44 | 54; 58; 58 | 8; 22; 22 | 4; 8; 8 | 3; 10; 10 | 2; 7; 7 |
| server-4, alone (1) | 12; 12; 12 | 11; 11; 11 | 13; 13; 13 | 64; 64; 64 | 6; 6; 6 | 0; 0; 0 | 12; 12; 12 | 4; 4; 4 |
| server-5, alone (5) | 5; 7; 7 | 7; 8; 8 | 3; 21; 21 | 83; 87; 87 | 3; 4; 4 | 1; 2; 2 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 24; 28; 28 | 12; 13; 13 | 22; 26; 26 | 42; 60; 60 | 22; 27; 27 | 3; 4; 4 | 14; 16; 16 | 3; 3; 3 |
| server-7, alone (3) | 7; 7; 7 | 8; 9; 9 | 6; 15; 15 | 79; 81; 81 | 3; 4; 4 | 0; 1; 1 | 3; 3; 3 | 1; 2; 2 |
| shared by servers (34) | 33; 41; 50 | 13; 17; 18 | 16; 27; 53 | 37; 58; 67 | 34; 52; 66 | 2; 3; 9 | 10; 14; 16 | 5; 6; 7 |

| 80 to 120 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 30; 40; 52 | 11; 12; 15 | 12; 26; 50 | 47; 60; 61 | 25; 42; 46 | 0; 0; 0 | 2; 2; 3 | 8; 11; 11 |
| server-1, alone (3) | 19; 22; 22 | 8; 12; 12 | 45; 46; 46 | 29; 45; 45 | 22; 27; 27 | 7; 7; 7 | 3; 10; 10 | 2; 6; 6 |
| server-4, alone (1) | 12; 12; 12 | 10; 10; 10 | 6; 6; 6 | 73; 73; 73 | 4; 4; 4 | 0; 0; 0 | 8; 8; 8 | 3; 3; 3 |
| server-5, alone (5) | 9; 10; 10 | 10; 11; 11 | 10; 49; 49 | 69; 78; 78 | 5; 14; 14 | 1; 3; 3 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 30; 36; 36 | 12; 17; 17 | 12; 37; 37 | 45; 92; 92 | 23; 39; 39 | 1; 3; 3 | 14; 23; 23 | 3; 4; 4 |
| server-7, alone (3) | 8; 9; 9 | 9; 10; 10 | 7; 16; 16 | 76; 79; 79 | 4; 5; 5 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 31; 43; 53 | 15; 18; 19 | 12; 36; 56 | 43; 70; 83 | 33; 59; 67 | 1; 3; 9 | 8; 11; 12 | 4; 5; 6 |

| 120 to 140 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 30; 35; 43 | 12; 13; 15 | 5; 43; 45 | 51; 58; 63 | 24; 40; 46 | 0; 0; 0 | 2; 2; 3 | 9; 11; 11 |
| server-1, alone (3) | 18; 21; 21 | 7; 12; 12 | 44; 47; 47 | 29; 58; 58 | 22; 25; 25 | 7; 7; 7 | 3; 10; 10 | 2; 6; 6 |
| server-4, alone (1) | 11; 11; 11 | 9; 9; 9 | 2; 2; 2 | 78; 78; 78 | 4; 4; 4 | 0; 0; 0 | 9; 9; 9 | 3; 3; 3 |
| server-5, alone (5) | 8; 10; 10 | 10; 10; 10 | 7; 42; 42 | 74; 86; 86 | 4; 10; 10 | 1; 3; 3 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 30; 31; 31 | 17; 18; 18 | 5; 50; 50 | 48; 55; 55 | 25; 27; 27 | 2; 4; 4 | 21; 26; 26 | 4; 5; 5 |
| server-7, alone (3) | 8; 8; 8 | 8; 10; 10 | 7; 29; 29 | 78; 84; 84 | 3; 7; 7 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 33; 44; 52 | 16; 20; 40 | 11; 28; 54 | 36; 56; 72 | 35; 59; 67 | 1; 5; 9 | 8; 11; 12 | 4; 6; 7 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 73 | 2 | 14 | 50 | machine 1 |
| built | 73 | 95 | 97 | 98 | machine 42 |
| starting the named servers and their witnesses | 13 | 95 | 95 | 96 | machine 5 |
| copying to the standbys | 1 | 45 | 45 | 45 | machine 0 |
| the standbys are whole | 1 | 0 | 0 | 0 | machine 0 |
| starting servers | 73 | 8 | 8 | 10 | machine 56 |
| bringing members online | 73 | 22 | 23 | 24 | machine 60 |
| time zero is | 73 | 0 | 0 | 0 | machine 9 |
| running in | 73 | 194 | 195 | 196 | machine 54 |
| [bringing members online | 1 | 0 | 0 | 0 | machine 72 |

