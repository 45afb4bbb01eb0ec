### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 34.4 s, the switch | 1,062 | 0 | 363 | 683 | 1,808 | 2,534 | 205 | 340 |
| 10 to 15 s | 2,421 | 0 | 324 | 495 | 1,484 | 2,401 | 205 | 270 |
| 15 to 29 s | 7,000 | 0 | 356 | 566 | 1,165 | 2,446 | 205 | 270 |
| 29 to 40 s | 5,557 | 0 | 342 | 578 | 1,631 | 3,318 | 205 | 340 |
| 40 to 80 s | 16,179 | 0 | 411 | 804 | 1,499 | 4,913 | 128 | 340 |
| 80 to 120 s | 5,103 | 0 | 1,355 | 3,517 | 13,779 | 31,763 | 128 | 340 |
| 120 to 150 s | 2,508 | 0 | 356 | 1,248 | 3,267 | 6,480 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 34.4 s, the switch, typical | 1 | 47 | 48 | 55 | 211 | 0 |
| Around 34.4 s, the switch, slowest 1% | 3 | 88 | 226 | 314 | 1,517 | 0 |
| 10 to 15 s, typical | 1 | 46 | 46 | 48 | 183 | 0 |
| 10 to 15 s, slowest 1% | 1 | 121 | 183 | 369 | 1,127 | 0 |
| 15 to 29 s, typical | 1 | 45 | 46 | 47 | 218 | 0 |
| 15 to 29 s, slowest 1% | 1 | 148 | 210 | 222 | 910 | 0 |
| 29 to 40 s, typical | 1 | 46 | 47 | 49 | 198 | 0 |
| 29 to 40 s, slowest 1% | 1 | 165 | 284 | 331 | 1,417 | 0 |
| 40 to 80 s, typical | 1 | 52 | 52 | 54 | 252 | 0 |
| 40 to 80 s, slowest 1% | 4 | 140 | 250 | 290 | 1,305 | 0 |
| 80 to 120 s, typical | 1 | 48 | 50 | 51 | 1,205 | 0 |
| 80 to 120 s, slowest 1% | 20 | 1,500 | 923 | 19,818 | 70 | 0 |
| 120 to 150 s, typical | 1 | 51 | 54 | 57 | 197 | 0 |
| 120 to 150 s, slowest 1% | 6 | 165 | 105 | 3,974 | 185 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 34.4 s, the switch | provider 100% | server:2 100% | one 73%, more than one 27% |
| 10 to 15 s | america 60%, provider 40% | server:2 36%, server:13 24% | one 56%, more than one 44% |
| 15 to 29 s | provider 86%, america 9% | server:2 71%, server:14 6% | one 53%, more than one 47% |
| 29 to 40 s | provider 100% | server:2 82%, server:14 7% | more than one 59%, one 41% |
| 40 to 80 s | provider 73%, asia 20% | server:2 59%, server:14 6% | one 61%, more than one 39% |
| 80 to 120 s | provider 100% | server:2 79%, server:14 6% | more than one 100% |
| 120 to 150 s | provider 100% | server:2 92%, server:45 4% | more than one 100% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 34.3 s, the switch | 5,086 | 0 | 308 | 792 | 3,010 | 4,422 | 205 | 340 |
| 15 to 29 s | 35,253 | 0 | 309 | 811 | 3,516 | 9,183 | 205 | 270 |
| 29 to 40 s | 27,626 | 0 | 295 | 706 | 2,875 | 8,345 | 205 | 340 |
| 40 to 80 s | 62,550 | 0 | 366 | 1,004 | 6,590 | 32,319 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 34.3 s, the switch, typical | 2 | 47 | 51 | 52 | 157 | 0 |
| Around 34.3 s, the switch, slowest 1% | 2 | 86 | 229 | 2,810 | 92 | 283 |
| 15 to 29 s, typical | 1 | 47 | 47 | 48 | 166 | 0 |
| 15 to 29 s, slowest 1% | 1 | 106 | 185 | 2,478 | 2,391 | 181 |
| 29 to 40 s, typical | 1 | 46 | 49 | 50 | 148 | 0 |
| 29 to 40 s, slowest 1% | 1 | 151 | 258 | 2,568 | 204 | 531 |
| 40 to 80 s, typical | 2 | 52 | 55 | 54 | 202 | 0 |
| 40 to 80 s, slowest 1% | 2 | 90 | 134 | 7,915 | 4,062 | 285 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 34.3 s, the switch | provider 92%, asia 8% | server:2 92%, server:51 4% | more than one 92%, one 8% |
| 15 to 29 s | provider 94%, europe 6% | server:2 92%, server:1 6% | more than one 99%, one 1% |
| 29 to 40 s | provider 96%, asia 4% | server:2 91%, server:14 2% | more than one 88%, one 12% |
| 40 to 80 s | europe 66%, provider 32% | server:1 66%, server:2 31% | more than one 85%, one 15% |

### Machines, %

| 0 to 10 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 10; 12; 13 | 5; 8; 9 | 6; 25; 38 | 82; 88; 88 | 4; 8; 9 | 0; 0; 0 | 1; 1; 1 | 2; 2; 3 |
| server-1, alone (3) | 12; 17; 17 | 8; 11; 11 | 3; 27; 27 | 77; 77; 77 | 3; 12; 12 | 2; 5; 5 | 2; 6; 6 | 1; 5; 5 |
| server-4, alone (1) | 5; 5; 5 | 6; 6; 6 | 5; 5; 5 | 85; 85; 85 | 2; 2; 2 | 0; 0; 0 | 3; 3; 3 | 2; 2; 2 |
| server-5, alone (5) | 15; 17; 17 | 10; 10; 10 | 13; 47; 47 | 63; 71; 71 | 7; 20; 20 | 2; 5; 5 | 5; 8; 8 | 2; 2; 2 |
| server-6, alone (5) | 5; 7; 7 | 5; 7; 7 | 4; 36; 36 | 86; 93; 93 | 2; 7; 7 | 1; 2; 2 | 1; 2; 2 | 1; 1; 1 |
| server-7, alone (3) | 5; 5; 5 | 6; 7; 7 | 10; 17; 17 | 78; 91; 91 | 2; 3; 3 | 0; 1; 1 | 1; 1; 1 | 1; 1; 1 |
| shared by servers (34) | 24; 37; 45 | 10; 12; 14 | 14; 39; 60 | 50; 73; 80 | 18; 45; 70 | 1; 4; 11 | 3; 5; 6 | 3; 3; 5 |

| 10 to 15 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 13; 16; 21 | 6; 8; 9 | 7; 23; 48 | 75; 84; 85 | 5; 9; 16 | 0; 0; 0 | 1; 1; 1 | 4; 5; 5 |
| server-1, alone (3) | 13; 19; 19 | 10; 11; 11 | 7; 29; 29 | 70; 78; 78 | 4; 15; 15 | 3; 6; 6 | 2; 8; 8 | 1; 6; 6 |
| server-4, alone (1) | 5; 5; 5 | 5; 5; 5 | 1; 1; 1 | 89; 89; 89 | 2; 2; 2 | 0; 0; 0 | 5; 5; 5 | 2; 2; 2 |
| server-5, alone (5) | 17; 20; 20 | 10; 11; 11 | 14; 49; 49 | 55; 66; 66 | 11; 24; 24 | 3; 6; 6 | 6; 11; 11 | 2; 3; 3 |
| server-6, alone (5) | 5; 6; 6 | 5; 7; 7 | 6; 15; 15 | 84; 93; 93 | 2; 3; 3 | 1; 1; 1 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 6; 6; 6 | 5; 8; 8 | 4; 18; 18 | 84; 91; 91 | 2; 3; 3 | 0; 1; 1 | 1; 2; 2 | 1; 1; 1 |
| shared by servers (34) | 27; 38; 45 | 10; 13; 15 | 15; 46; 59 | 47; 73; 80 | 22; 51; 72 | 1; 4; 11 | 5; 7; 8 | 3; 4; 5 |

| 15 to 29 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 19; 24; 25 | 8; 9; 10 | 6; 26; 43 | 65; 75; 79 | 9; 20; 22 | 0; 0; 0 | 1; 1; 1 | 8; 9; 9 |
| server-1, alone (3) | 15; 20; 20 | 11; 12; 12 | 13; 18; 18 | 61; 74; 74 | 7; 12; 12 | 3; 4; 4 | 4; 8; 8 | 3; 5; 5 |
| server-4, alone (1) | 8; 8; 8 | 9; 9; 9 | 5; 5; 5 | 78; 78; 78 | 3; 3; 3 | 0; 0; 0 | 9; 9; 9 | 3; 3; 3 |
| server-5, alone (5) | 25; 26; 26 | 10; 12; 12 | 24; 45; 45 | 42; 69; 69 | 21; 35; 35 | 4; 6; 6 | 11; 15; 15 | 3; 3; 3 |
| server-6, alone (5) | 6; 8; 8 | 5; 9; 9 | 4; 26; 26 | 85; 92; 92 | 2; 6; 6 | 1; 2; 2 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 7; 7; 7 | 7; 9; 9 | 7; 20; 20 | 79; 86; 86 | 3; 5; 5 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 27; 40; 49 | 12; 14; 16 | 14; 45; 50 | 46; 62; 75 | 23; 54; 67 | 1; 5; 7 | 8; 11; 12 | 4; 6; 7 |

| 29 to 40 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 24; 31; 32 | 9; 10; 10 | 6; 36; 40 | 58; 69; 75 | 14; 26; 35 | 0; 0; 0 | 2; 2; 2 | 11; 12; 12 |
| server-1, alone (3) | 15; 21; 21 | 12; 12; 12 | 18; 24; 24 | 49; 73; 73 | 10; 12; 12 | 4; 5; 5 | 4; 10; 10 | 3; 6; 6 |
| server-4, alone (1) | 10; 10; 10 | 10; 10; 10 | 8; 8; 8 | 71; 71; 71 | 3; 3; 3 | 0; 0; 0 | 11; 11; 11 | 3; 3; 3 |
| server-5, alone (5) | 18; 21; 21 | 11; 12; 12 | 12; 22; 22 | 59; 82; 82 | 14; 17; 17 | 3; 3; 3 | 7; 10; 10 | 2; 3; 3 |
| server-6, alone (5) | 16; 20; 20 | 8; 9; 9 | 8; 44; 44 | 68; 75; 75 | 10; 25; 25 | 2; 4; 4 | 7; 11; 11 | 2; 3; 3 |
| server-7, alone (3) | 6; 7; 7 | 7; 8; 8 | 3; 16; 16 | 84; 87; 87 | 2; 4; 4 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 29; 41; 50 | 12; 15; 17 | 14; 33; 48 | 43; 59; 72 | 25; 53; 70 | 1; 3; 6 | 9; 14; 16 | 5; 7; 8 |

| 40 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 26; 32; 33 | 9; 10; 10 | 11; 27; 56 | 57; 66; 72 | 14; 35; 44 | 0; 0; 0 | 2; 2; 2 | 12; 13; 13 |
| server-1, alone (3) | 15; 20; 20 | 11; 12; 12 | 18; 22; 22 | 52; 75; 75 | 9; 12; 12 | 4; 4; 4 | 3; 10; 10 | 3; 7; 7 |
| server-4, alone (1) | 10; 10; 10 | 11; 11; 11 | 8; 8; 8 | 71; 71; 71 | 4; 4; 4 | 0; 0; 0 | 13; 13; 13 | 4; 4; 4 |
| server-5, alone (5) | 7; 8; 8 | 8; 10; 10 | 12; 37; 37 | 73; 93; 93 | 3; 7; 7 | 1; 2; 2 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 22; 28; 28 | 9; 14; 14 | 8; 53; 53 | 60; 72; 72 | 13; 41; 41 | 1; 5; 5 | 12; 18; 18 | 3; 3; 3 |
| server-7, alone (3) | 7; 9; 9 | 6; 8; 8 | 27; 35; 35 | 59; 88; 88 | 6; 11; 11 | 1; 2; 2 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 30; 42; 50 | 12; 15; 17 | 13; 39; 50 | 43; 59; 66 | 25; 53; 69 | 1; 3; 6 | 10; 15; 18 | 5; 7; 8 |

| 80 to 120 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 26; 38; 48 | 10; 11; 11 | 6; 21; 46 | 55; 63; 73 | 17; 30; 51 | 0; 0; 0 | 2; 3; 3 | 9; 10; 11 |
| server-1, alone (3) | 20; 24; 24 | 13; 14; 14 | 9; 17; 17 | 56; 60; 60 | 12; 12; 12 | 2; 4; 4 | 3; 10; 10 | 2; 6; 6 |
| server-4, alone (1) | 11; 11; 11 | 10; 10; 10 | 8; 8; 8 | 71; 71; 71 | 4; 4; 4 | 0; 0; 0 | 10; 10; 10 | 3; 3; 3 |
| server-5, alone (5) | 9; 10; 10 | 8; 12; 12 | 4; 25; 25 | 82; 91; 91 | 3; 7; 7 | 0; 1; 1 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 27; 34; 34 | 9; 16; 16 | 4; 39; 39 | 52; 96; 96 | 17; 39; 39 | 1; 4; 4 | 20; 22; 22 | 4; 4; 4 |
| server-7, alone (3) | 9; 11; 11 | 6; 9; 9 | 21; 55; 55 | 61; 87; 87 | 5; 18; 18 | 1; 3; 3 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 29; 44; 52 | 12; 16; 18 | 12; 39; 58 | 46; 76; 87 | 24; 54; 70 | 1; 3; 6 | 7; 12; 13 | 4; 5; 6 |

| 120 to 150 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 25; 32; 40 | 10; 10; 11 | 5; 28; 33 | 60; 66; 73 | 15; 23; 36 | 0; 0; 0 | 2; 2; 2 | 8; 9; 9 |
| server-1, alone (3) | 16; 21; 21 | 11; 12; 12 | 8; 21; 21 | 65; 74; 74 | 7; 14; 14 | 3; 4; 4 | 2; 9; 9 | 2; 5; 5 |
| server-4, alone (1) | 10; 10; 10 | 9; 9; 9 | 3; 3; 3 | 78; 78; 78 | 3; 3; 3 | 0; 0; 0 | 8; 8; 8 | 3; 3; 3 |
| server-5, alone (5) | 6; 8; 8 | 6; 10; 10 | 11; 16; 16 | 78; 93; 93 | 2; 5; 5 | 1; 1; 1 | 1; 2; 2 | 1; 1; 1 |
| server-6, alone (5) | 24; 27; 27 | 11; 14; 14 | 11; 59; 59 | 52; 75; 75 | 16; 28; 28 | 2; 6; 6 | 15; 23; 23 | 3; 4; 4 |
| server-7, alone (3) | 8; 10; 10 | 7; 8; 8 | 10; 51; 51 | 74; 84; 84 | 3; 14; 14 | 1; 3; 3 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (34) | 29; 42; 50 | 14; 20; 30 | 9; 30; 50 | 46; 63; 73 | 23; 55; 68 | 1; 3; 6 | 7; 11; 12 | 4; 6; 7 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 73 | 2 | 12 | 42 | machine 1 |
| built | 73 | 74 | 75 | 76 | machine 53 |
| starting the named servers and their witnesses | 13 | 73 | 74 | 74 | machine 8 |
| copying to the standbys | 1 | 31 | 31 | 31 | machine 0 |
| the standbys are whole | 1 | 0 | 0 | 0 | machine 0 |
| starting servers | 73 | 6 | 6 | 8 | machine 60 |
| bringing members online | 73 | 23 | 24 | 25 | machine 55 |
| time zero is | 73 | 0 | 0 | 0 | machine 9 |
| running in | 73 | 195 | 195 | 196 | machine 54 |

