### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 15 s | 4,985 | 0 | 122 | 260 | 741 | 1,842 | 12 | 92 |
| 15 to 30 s | 14,918 | 0 | 112 | 212 | 559 | 1,159 | 12 | 92 |
| 30 to 45 s | 14,969 | 0 | 142 | 313 | 901 | 2,107 | 12 | 92 |
| 45 to 55 s | 10,035 | 0 | 173 | 413 | 1,051 | 1,835 | 12 | 92 |
| 55 to 70 s | 14,949 | 0 | 133 | 289 | 970 | 2,021 | 12 | 92 |
| 70 to 80 s | 10,053 | 0 | 127 | 245 | 632 | 1,055 | 12 | 92 |
| 80 to 90 s | 10,111 | 0 | 130 | 257 | 970 | 2,340 | 12 | 92 |
| 90 to 110 s | 19,980 | 0 | 141 | 430 | 2,390 | 6,276 | 12 | 92 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 15 s, typical | 1 | 5 | 5 | 5 | 107 | 0 |
| 10 to 15 s, slowest 1% | 3 | 83 | 117 | 88 | 590 | 0 |
| 15 to 30 s, typical | 1 | 5 | 5 | 5 | 97 | 0 |
| 15 to 30 s, slowest 1% | 14 | 155 | 137 | 107 | 306 | 0 |
| 30 to 45 s, typical | 1 | 6 | 7 | 7 | 121 | 0 |
| 30 to 45 s, slowest 1% | 21 | 269 | 228 | 295 | 376 | 0 |
| 45 to 55 s, typical | 1 | 10 | 11 | 11 | 140 | 0 |
| 45 to 55 s, slowest 1% | 43 | 341 | 260 | 357 | 301 | 0 |
| 55 to 70 s, typical | 1 | 6 | 7 | 7 | 111 | 0 |
| 55 to 70 s, slowest 1% | 30 | 350 | 244 | 305 | 305 | 0 |
| 70 to 80 s, typical | 1 | 6 | 7 | 7 | 105 | 0 |
| 70 to 80 s, slowest 1% | 37 | 164 | 180 | 170 | 199 | 0 |
| 80 to 90 s, typical | 1 | 7 | 8 | 8 | 107 | 0 |
| 80 to 90 s, slowest 1% | 6 | 196 | 183 | 222 | 709 | 0 |
| 90 to 110 s, typical | 1 | 8 | 9 | 8 | 115 | 0 |
| 90 to 110 s, slowest 1% | 5 | 245 | 259 | 379 | 2,139 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| 10 to 15 s | west 86%, east 14% | server:2 78%, server:1 6% | one 70%, more than one 30% |
| 15 to 30 s | east 53%, west 47% | server:2 46%, server:1 25% | one 75%, more than one 25% |
| 30 to 45 s | east 100% | server:1 43%, server:21 7% | one 67%, more than one 33% |
| 45 to 55 s | east 100% | server:1 57%, server:11 10% | one 64%, more than one 36% |
| 55 to 70 s | east 100% | server:1 51%, server:3 16% | one 57%, more than one 43% |
| 70 to 80 s | east 100% | server:1 41%, server:11 20% | one 66%, more than one 34% |
| 80 to 90 s | east 100% | server:1 86%, server:3 6% | one 55%, more than one 45% |
| 90 to 110 s | east 100% | server:1 100% | more than one 74%, one 26% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 45 s | 30,137 | 0 | 143 | 821 | 3,430 | 10,636 | 12 | 92 |
| 45 to 55 s | 19,863 | 0 | 183 | 1,185 | 4,598 | 10,080 | 12 | 92 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| 30 to 45 s, typical | 2 | 9 | 9 | 88 | 31 | 4 |
| 30 to 45 s, slowest 1% | 7 | 67 | 67 | 383 | 406 | 3,619 |
| 45 to 55 s, typical | 2 | 13 | 15 | 108 | 41 | 6 |
| 45 to 55 s, slowest 1% | 10 | 79 | 54 | 231 | 419 | 5,379 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| 30 to 45 s | west 58%, east 42% | server:2 57%, server:1 31% | one 89%, more than one 11% |
| 45 to 55 s | east 59%, west 41% | server:1 56%, server:2 41% | one 93%, more than one 7% |

### Machines, %

| 0 to 10 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 14; 26; 41 | 9; 13; 18 | 7; 22; 65 | 66; 81; 83 | 15; 38; 61 | 0; 0; 0 | 0; 1; 1 | 3; 5; 5 |
| server-2, alone (6) | 11; 15; 15 | 10; 14; 14 | 4; 20; 20 | 81; 91; 91 | 7; 15; 15 | 0; 0; 0 | 6; 7; 7 | 2; 4; 4 |
| server-5, alone (3) | 22; 30; 30 | 12; 13; 13 | 12; 17; 17 | 50; 76; 76 | 14; 24; 24 | 2; 2; 2 | 11; 32; 32 | 2; 2; 2 |
| server-6, alone (3) | 4; 4; 4 | 4; 4; 4 | 1; 1; 1 | 91; 94; 94 | 2; 2; 2 | 0; 0; 0 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (41) | 20; 28; 45 | 11; 15; 24 | 6; 29; 60 | 59; 77; 87 | 17; 40; 56 | 0; 0; 2 | 3; 8; 18 | 2; 5; 13 |

| 10 to 15 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 21; 31; 40 | 11; 15; 16 | 4; 27; 66 | 59; 75; 78 | 21; 49; 70 | 0; 0; 0 | 1; 1; 1 | 5; 9; 9 |
| server-2, alone (6) | 13; 21; 21 | 9; 23; 23 | 3; 65; 65 | 77; 90; 90 | 13; 38; 38 | 0; 0; 0 | 9; 13; 13 | 3; 5; 5 |
| server-5, alone (3) | 33; 35; 35 | 12; 13; 13 | 16; 33; 33 | 39; 66; 66 | 27; 41; 41 | 3; 4; 4 | 21; 33; 33 | 4; 4; 4 |
| server-6, alone (3) | 5; 6; 6 | 5; 6; 6 | 1; 5; 5 | 89; 92; 92 | 2; 3; 3 | 0; 0; 0 | 3; 5; 5 | 1; 2; 2 |
| shared by servers (41) | 24; 32; 50 | 13; 19; 31 | 5; 26; 44 | 54; 71; 88 | 22; 38; 78 | 0; 0; 1 | 6; 13; 29 | 2; 5; 14 |

| 15 to 30 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 19; 31; 40 | 11; 14; 19 | 5; 27; 64 | 59; 75; 79 | 19; 44; 68 | 0; 0; 0 | 0; 1; 1 | 5; 8; 9 |
| server-2, alone (6) | 13; 19; 19 | 10; 19; 19 | 5; 67; 67 | 77; 90; 90 | 12; 38; 38 | 0; 0; 0 | 7; 12; 12 | 3; 5; 5 |
| server-5, alone (3) | 36; 39; 39 | 13; 13; 13 | 10; 14; 14 | 40; 61; 61 | 29; 39; 39 | 3; 4; 4 | 27; 41; 41 | 3; 3; 3 |
| server-6, alone (3) | 26; 33; 33 | 8; 10; 10 | 1; 28; 28 | 65; 71; 71 | 9; 26; 26 | 1; 1; 1 | 12; 27; 27 | 20; 21; 21 |
| shared by servers (41) | 22; 31; 46 | 13; 17; 25 | 5; 18; 46 | 56; 73; 86 | 18; 40; 60 | 0; 0; 2 | 5; 12; 27 | 2; 5; 12 |

| 30 to 45 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 29; 45; 52 | 14; 19; 28 | 4; 21; 59 | 45; 66; 68 | 28; 58; 76 | 0; 0; 0 | 1; 1; 1 | 9; 17; 18 |
| server-2, alone (6) | 18; 28; 28 | 10; 25; 25 | 4; 60; 60 | 75; 80; 80 | 21; 46; 46 | 0; 0; 0 | 9; 23; 23 | 4; 5; 5 |
| server-5, alone (3) | 47; 50; 50 | 17; 18; 18 | 9; 13; 13 | 27; 44; 44 | 51; 59; 59 | 2; 2; 2 | 56; 61; 61 | 5; 5; 5 |
| server-6, alone (3) | 34; 37; 37 | 10; 11; 11 | 5; 24; 24 | 51; 77; 77 | 16; 31; 31 | 1; 34; 34 | 19; 28; 28 | 22; 23; 23 |
| shared by servers (41) | 29; 40; 53 | 15; 24; 32 | 7; 28; 51 | 46; 63; 83 | 28; 62; 90 | 0; 0; 2 | 10; 22; 51 | 5; 8; 11 |

| 45 to 55 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 33; 49; 53 | 15; 21; 32 | 5; 23; 57 | 43; 60; 65 | 37; 71; 78 | 0; 0; 0 | 1; 2; 2 | 11; 20; 21 |
| server-2, alone (6) | 20; 30; 30 | 11; 25; 25 | 3; 62; 62 | 76; 82; 82 | 24; 47; 47 | 0; 0; 0 | 9; 28; 28 | 4; 6; 6 |
| server-5, alone (3) | 49; 50; 50 | 18; 20; 20 | 6; 16; 16 | 25; 44; 44 | 55; 59; 59 | 1; 2; 2 | 62; 66; 66 | 5; 5; 5 |
| server-6, alone (3) | 36; 37; 37 | 10; 11; 11 | 12; 24; 24 | 39; 57; 57 | 27; 27; 27 | 1; 2; 2 | 17; 40; 40 | 20; 28; 28 |
| shared by servers (41) | 30; 39; 52 | 15; 23; 33 | 6; 31; 46 | 40; 61; 83 | 35; 64; 88 | 0; 1; 2 | 12; 26; 51 | 5; 8; 12 |

| 55 to 70 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 30; 48; 54 | 15; 21; 31 | 5; 39; 57 | 40; 61; 70 | 32; 69; 79 | 0; 0; 0 | 1; 1; 2 | 8; 16; 17 |
| server-2, alone (6) | 17; 27; 27 | 11; 26; 26 | 7; 41; 41 | 65; 88; 88 | 24; 37; 37 | 0; 0; 0 | 10; 22; 22 | 4; 5; 5 |
| server-5, alone (3) | 39; 46; 46 | 17; 18; 18 | 4; 9; 9 | 35; 54; 54 | 37; 48; 48 | 2; 2; 2 | 45; 46; 46 | 4; 4; 4 |
| server-6, alone (3) | 35; 39; 39 | 8; 10; 10 | 15; 29; 29 | 36; 63; 63 | 27; 28; 28 | 1; 1; 1 | 12; 27; 27 | 17; 18; 18 |
| shared by servers (41) | 29; 36; 53 | 15; 24; 28 | 7; 34; 51 | 43; 63; 89 | 32; 61; 83 | 0; 1; 1 | 9; 20; 48 | 3; 6; 8 |

| 70 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 32; 46; 54 | 15; 22; 26 | 6; 30; 56 | 37; 58; 68 | 35; 64; 73 | 0; 0; 0 | 1; 2; 2 | 9; 16; 16 |
| server-2, alone (6) | 17; 28; 28 | 13; 27; 27 | 11; 62; 62 | 61; 89; 89 | 27; 40; 40 | 0; 0; 0 | 8; 23; 23 | 4; 5; 5 |
| server-5, alone (3) | 36; 45; 45 | 17; 18; 18 | 4; 5; 5 | 42; 50; 50 | 31; 46; 46 | 2; 2; 2 | 41; 42; 42 | 4; 4; 4 |
| server-6, alone (3) | 31; 35; 35 | 8; 10; 10 | 18; 20; 20 | 42; 60; 60 | 22; 25; 25 | 1; 1; 1 | 13; 25; 25 | 17; 17; 17 |
| shared by servers (41) | 29; 36; 53 | 15; 23; 30 | 5; 26; 42 | 44; 63; 89 | 34; 57; 84 | 0; 0; 1 | 9; 20; 46 | 3; 6; 9 |

| 80 to 90 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 31; 49; 54 | 16; 22; 28 | 7; 33; 57 | 35; 61; 66 | 37; 71; 75 | 0; 0; 0 | 1; 2; 2 | 8; 15; 16 |
| server-2, alone (6) | 19; 29; 29 | 14; 28; 28 | 13; 52; 52 | 54; 88; 88 | 26; 38; 38 | 0; 0; 0 | 10; 23; 23 | 4; 6; 6 |
| server-5, alone (3) | 37; 47; 47 | 17; 18; 18 | 2; 4; 4 | 43; 50; 50 | 31; 49; 49 | 2; 2; 2 | 42; 45; 45 | 4; 4; 4 |
| server-6, alone (3) | 31; 38; 38 | 10; 11; 11 | 7; 24; 24 | 52; 58; 58 | 16; 30; 30 | 2; 2; 2 | 15; 34; 34 | 23; 23; 23 |
| shared by servers (41) | 29; 41; 52 | 15; 23; 31 | 7; 28; 38 | 43; 61; 87 | 30; 58; 83 | 0; 0; 1 | 9; 20; 44 | 3; 6; 10 |

| 90 to 110 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 32; 50; 55 | 15; 23; 31 | 6; 28; 50 | 33; 63; 66 | 41; 71; 76 | 0; 0; 0 | 1; 2; 2 | 8; 16; 17 |
| server-2, alone (6) | 18; 30; 30 | 13; 28; 28 | 9; 56; 56 | 51; 80; 80 | 29; 40; 40 | 0; 1; 1 | 10; 24; 24 | 4; 5; 5 |
| server-5, alone (3) | 38; 47; 47 | 16; 18; 18 | 3; 4; 4 | 43; 46; 46 | 31; 48; 48 | 1; 2; 2 | 42; 44; 44 | 4; 5; 5 |
| server-6, alone (3) | 31; 37; 37 | 10; 11; 11 | 4; 21; 21 | 56; 64; 64 | 15; 28; 28 | 2; 9; 9 | 15; 34; 34 | 22; 23; 23 |
| shared by servers (41) | 30; 40; 53 | 16; 25; 31 | 8; 26; 43 | 40; 64; 76 | 35; 56; 86 | 0; 0; 1 | 9; 20; 47 | 3; 6; 12 |

| 110 to 140 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (48) | 28; 47; 54 | 13; 20; 25 | 8; 27; 56 | 42; 67; 72 | 40; 64; 73 | 0; 0; 0 | 1; 2; 2 | 5; 9; 9 |
| server-2, alone (6) | 15; 25; 25 | 13; 24; 24 | 4; 27; 27 | 66; 84; 84 | 16; 28; 28 | 0; 1; 1 | 7; 14; 14 | 4; 5; 5 |
| server-5, alone (3) | 14; 16; 16 | 9; 10; 10 | 2; 3; 3 | 75; 77; 77 | 11; 12; 12 | 0; 0; 0 | 10; 12; 12 | 1; 1; 1 |
| server-6, alone (3) | 27; 36; 36 | 12; 17; 17 | 6; 16; 16 | 44; 63; 63 | 23; 31; 31 | 1; 15; 15 | 19; 39; 39 | 6; 8; 8 |
| shared by servers (41) | 26; 34; 50 | 13; 20; 29 | 6; 33; 48 | 52; 65; 79 | 25; 49; 75 | 0; 1; 1 | 6; 12; 24 | 3; 5; 9 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 101 | 1 | 3 | 70 | full-house-0 |
| built | 101 | 70 | 71 | 71 | full-house-99 |
| starting servers | 101 | 6 | 7 | 18 | full-house-39 |
| bringing members online | 100 | 12 | 12 | 12 | full-house-40 |
| time zero is | 101 | 0 | 0 | 0 | full-house-99 |
| running in | 101 | 176 | 176 | 177 | full-house-36 |

