# Where the time went in opening night, at `889dc763`

From `scripts/where-time-goes`. [The account of the run](opening-night.md) has the method.

### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 15 s | 9,929 | 378 | 641 | 2,194 | never | never | 205 | 270 |
| 15 to 20 s | 9,932 | 5,679 | never | never | never | never | 205 | 270 |
| 20 to 25 s | 10,020 | 9,930 | never | never | never | never | 205 | 270 |
| 25 to 80 s | 94,712 | 94,708 | never | never | never | never | 205 | 205 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 15 s, typical | 1 | 54 | 61 | 60 | 442 | 0 |
| 10 to 15 s, slowest 1% | 1 | 70 | 92 | 737 | 4,874 | 0 |
| 15 to 20 s, typical | 1 | 59 | 68 | 66 | 869 | 0 |
| 15 to 20 s, slowest 1% | 1 | 69 | 73 | 5,575 | 4,958 | 0 |
| 20 to 25 s, typical | 1 | 44 | 59 | 44 | 1,939 | 0 |
| 20 to 25 s, slowest 1% | 1 | 179 | 182 | 3,446 | 2,222 | 0 |
| 25 to 80 s, typical | 0 | 50 | 74 | 329 | 15,417 | 0 |
| 25 to 80 s, slowest 1% | 8 | 60 | 53 | 24,341 | 392 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| 10 to 15 s | america 40%, asia 26% | server:4 10%, server:9 7% | one 75%, more than one 25% |
| 15 to 20 s | europe 30%, asia 30% | server:6 16%, server:8 7% | one 51%, more than one 49% |
| 20 to 25 s | europe 100% | server:50 100% | more than one 100% |
| 25 to 80 s | europe 100% | server:867 100% | more than one 100% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 to 20 s | 50,100 | 43,507 | never | never | never | never | 205 | 270 |
| 20 to 25 s | 50,432 | 50,337 | never | never | never | never | 205 | 270 |
| 25 to 80 s | 399,239 | 399,090 | never | never | never | never | 205 | 270 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| 15 to 20 s, typical | 2 | 56 | 59 | 57 | 453 | 1 |
| 15 to 20 s, slowest 1% | 2 | 78 | 86 | 11,560 | 4,988 | 1,727 |
| 20 to 25 s, typical | 2 | 53 | 60 | 2,867 | 1,718 | 0 |
| 20 to 25 s, slowest 1% | 1 | 45 | 47 | 36,360 | 402 | 0 |
| 25 to 80 s, typical | 2 | 54 | 83 | 2,837 | 15,692 | 0 |
| 25 to 80 s, slowest 1% | 1 | 74 | 76 | 58,639 | 1,916 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| 15 to 20 s | asia 42%, europe 27% | server:8 15%, server:132 9% | more than one 64%, one 36% |
| 20 to 25 s | america 100% | server:142 100% | more than one 100% |
| 25 to 80 s | europe 100% | server:434 50%, server:353 50% | more than one 100% |

### Machines, %

| 0 to 10 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 9; 11; 15 | 6; 8; 10 | 7; 37; 65 | 78; 87; 90 | 4; 10; 29 | 0; 0; 0 | 1; 1; 1 | 1; 2; 2 |
| server-1, alone (3) | 24; 29; 29 | 8; 10; 10 | 35; 40; 40 | 33; 45; 45 | 24; 38; 38 | 5; 6; 6 | 5; 12; 12 | 3; 8; 8 |
| server-5, alone (5) | 21; 28; 28 | 10; 14; 14 | 30; 52; 52 | 37; 73; 73 | 25; 36; 36 | 4; 6; 6 | 8; 15; 15 | 3; 3; 3 |
| server-6, alone (5) | 11; 17; 17 | 10; 11; 11 | 13; 34; 34 | 66; 70; 70 | 5; 12; 12 | 2; 4; 4 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 10; 12; 12 | 9; 9; 9 | 36; 54; 54 | 46; 72; 72 | 9; 16; 16 | 3; 5; 5 | 1; 2; 2 | 1; 1; 1 |
| shared by servers (86) | 37; 44; 56 | 15; 19; 21 | 11; 35; 64 | 34; 53; 60 | 41; 61; 72 | 2; 5; 13 | 5; 6; 7 | 3; 4; 6 |

| 10 to 15 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 11; 14; 19 | 7; 9; 10 | 9; 35; 65 | 75; 84; 88 | 4; 12; 37 | 0; 0; 0 | 1; 1; 1 | 3; 4; 4 |
| server-1, alone (3) | 29; 35; 35 | 12; 14; 14 | 18; 26; 26 | 41; 49; 49 | 21; 40; 40 | 4; 5; 5 | 6; 24; 24 | 3; 14; 14 |
| server-5, alone (5) | 29; 37; 37 | 12; 13; 13 | 30; 42; 42 | 25; 64; 64 | 40; 47; 47 | 4; 4; 4 | 17; 27; 27 | 4; 5; 5 |
| server-6, alone (5) | 12; 16; 16 | 11; 11; 11 | 19; 36; 36 | 59; 71; 71 | 6; 14; 14 | 2; 4; 4 | 2; 5; 5 | 2; 3; 3 |
| server-7, alone (3) | 10; 13; 13 | 9; 10; 10 | 45; 55; 55 | 38; 66; 66 | 11; 18; 18 | 4; 6; 6 | 1; 3; 3 | 1; 2; 2 |
| shared by servers (86) | 38; 45; 56 | 15; 19; 21 | 11; 36; 64 | 33; 49; 57 | 42; 62; 71 | 2; 5; 14 | 7; 9; 12 | 5; 6; 8 |

| 15 to 20 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 15; 19; 24 | 8; 9; 10 | 12; 47; 68 | 65; 78; 83 | 7; 24; 43 | 0; 0; 0 | 1; 1; 1 | 4; 5; 5 |
| server-1, alone (3) | 32; 35; 35 | 12; 15; 15 | 20; 25; 25 | 36; 38; 38 | 27; 37; 37 | 4; 4; 4 | 10; 22; 22 | 8; 12; 12 |
| server-5, alone (5) | 34; 40; 40 | 13; 19; 19 | 33; 37; 37 | 20; 53; 53 | 46; 50; 50 | 2; 3; 3 | 19; 31; 31 | 6; 7; 7 |
| server-6, alone (5) | 13; 17; 17 | 10; 10; 10 | 13; 32; 32 | 65; 71; 71 | 6; 14; 14 | 2; 4; 4 | 2; 4; 4 | 2; 2; 2 |
| server-7, alone (3) | 10; 14; 14 | 10; 10; 10 | 40; 55; 55 | 40; 58; 58 | 11; 19; 19 | 3; 5; 5 | 1; 3; 3 | 1; 2; 2 |
| shared by servers (86) | 40; 47; 58 | 16; 21; 23 | 13; 32; 61 | 29; 44; 54 | 49; 64; 75 | 2; 5; 14 | 8; 10; 11 | 5; 6; 7 |

| 20 to 25 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 17; 21; 25 | 8; 10; 11 | 19; 47; 66 | 55; 73; 80 | 11; 26; 52 | 0; 0; 0 | 2; 2; 2 | 2; 2; 3 |
| server-1, alone (3) | 33; 36; 36 | 12; 15; 15 | 19; 44; 44 | 33; 36; 36 | 33; 39; 39 | 4; 6; 6 | 8; 11; 11 | 5; 8; 8 |
| server-5, alone (5) | 34; 37; 37 | 14; 25; 25 | 36; 39; 39 | 19; 36; 36 | 43; 47; 47 | 1; 2; 2 | 8; 18; 18 | 10; 12; 12 |
| server-6, alone (5) | 12; 16; 16 | 9; 11; 11 | 12; 31; 31 | 67; 81; 81 | 6; 11; 11 | 2; 4; 4 | 2; 2; 2 | 1; 1; 1 |
| server-7, alone (3) | 12; 15; 15 | 10; 11; 11 | 23; 38; 38 | 55; 57; 57 | 9; 11; 11 | 2; 3; 3 | 1; 2; 2 | 1; 2; 2 |
| shared by servers (86) | 42; 48; 59 | 17; 21; 28 | 10; 36; 69 | 28; 40; 50 | 52; 67; 77 | 2; 6; 12 | 6; 8; 9 | 5; 6; 6 |

| 25 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 34; 40; 48 | 12; 15; 16 | 15; 39; 60 | 36; 48; 57 | 38; 50; 64 | 0; 0; 0 | 5; 6; 7 | 2; 2; 2 |
| server-1, alone (3) | 27; 28; 28 | 26; 28; 28 | 21; 23; 23 | 28; 28; 28 | 41; 44; 44 | 0; 0; 0 | 6; 6; 6 | 6; 6; 6 |
| server-5, alone (5) | 24; 33; 33 | 21; 30; 30 | 34; 46; 46 | 23; 28; 28 | 44; 50; 50 | 0; 0; 0 | 3; 6; 6 | 6; 12; 12 |
| server-6, alone (5) | 15; 20; 20 | 11; 12; 12 | 14; 26; 26 | 58; 65; 65 | 10; 14; 14 | 2; 3; 3 | 2; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 14; 16; 16 | 11; 11; 11 | 28; 49; 49 | 48; 67; 67 | 10; 21; 21 | 2; 4; 4 | 2; 2; 2 | 1; 1; 1 |
| shared by servers (86) | 52; 63; 67 | 22; 24; 36 | 8; 30; 54 | 15; 23; 30 | 71; 82; 86 | 1; 3; 6 | 7; 8; 8 | 6; 8; 9 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 190 | 3 | 11 | 446 | machine 3 |
| built | 190 | 36 | 42 | 659 | machine 16 |
| starting the named servers and their witnesses | 13 | 939 | 942 | 944 | machine 8 |
| copying to the standbys | 1 | 376 | 376 | 376 | machine 0 |
| the standbys are whole | 1 | 111 | 111 | 111 | machine 0 |
| starting servers | 190 | 93 | 102 | 158 | machine 128 |
| bringing members online | 189 | 58 | 58 | 70 | machine 129 |
| time zero is | 190 | 0 | 0 | 0 | machine 99 |
| running in | 101 | 276 | 283 | 285 | machine 178 |

