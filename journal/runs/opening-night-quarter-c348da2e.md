# Where the time went in a quarter of opening night, at `c348da2e`

From `scripts/where-time-goes`. [The account of the run](opening-night.md) has the method.

### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 34.0 s, the switch | 1,017 | 0 | 434 | 939 | 4,471 | 6,267 | 205 | 340 |
| 10 to 29 s | 9,481 | 0 | 363 | 815 | 2,314 | 20,995 | 205 | 270 |
| 29 to 42 s | 6,606 | 0 | 397 | 848 | 3,570 | 6,788 | 205 | 340 |
| 42 to 80 s | 15,416 | 0 | 346 | 782 | 3,251 | 12,160 | 128 | 340 |
| 80 to 120 s | 5,071 | 0 | 1,411 | 6,201 | 32,448 | 48,198 | 128 | 340 |
| 120 to 140 s | 2,609 | 0 | 453 | 2,354 | 7,477 | 10,795 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 34.0 s, the switch, typical | 1 | 44 | 49 | 50 | 292 | 0 |
| Around 34.0 s, the switch, slowest 1% | 0 | 79 | 888 | 387 | 3,862 | 0 |
| 10 to 29 s, typical | 1 | 44 | 46 | 48 | 224 | 0 |
| 10 to 29 s, slowest 1% | 1 | 170 | 380 | 451 | 4,559 | 0 |
| 29 to 42 s, typical | 1 | 46 | 51 | 53 | 247 | 0 |
| 29 to 42 s, slowest 1% | 0 | 125 | 572 | 432 | 3,295 | 0 |
| 42 to 80 s, typical | 1 | 45 | 52 | 53 | 197 | 0 |
| 42 to 80 s, slowest 1% | 1 | 122 | 699 | 583 | 2,696 | 0 |
| 80 to 120 s, typical | 1 | 46 | 59 | 54 | 1,247 | 0 |
| 80 to 120 s, slowest 1% | 1 | 2,071 | 634 | 33,263 | 1,294 | 0 |
| 120 to 140 s, typical | 1 | 44 | 56 | 54 | 296 | 0 |
| 120 to 140 s, slowest 1% | 0 | 71 | 79 | 453 | 7,972 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 34.0 s, the switch | america 100% | server:5 100% | one 100% |
| 10 to 29 s | america 75%, europe 14% | server:5 68%, server:1 13% | one 71%, more than one 29% |
| 29 to 42 s | america 100% | server:5 100% | one 100% |
| 42 to 80 s | america 95%, asia 3% | server:5 95%, server:43 2% | one 99%, more than one 1% |
| 80 to 120 s | provider 100% | server:2 88%, server:11 4% | more than one 100% |
| 120 to 140 s | america 96%, provider 4% | server:3 93%, server:2 4% | one 59%, more than one 41% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 33.9 s, the switch | 5,030 | 0 | 528 | 3,632 | 6,439 | 19,291 | 205 | 340 |
| 10 to 29 s | 35,126 | 0 | 2,089 | 14,990 | 19,580 | 25,005 | 205 | 340 |
| 29 to 42 s | 32,721 | 0 | 435 | 2,805 | 14,028 | 19,291 | 205 | 340 |
| 42 to 80 s | 57,674 | 0 | 340 | 1,134 | 3,911 | 9,234 | 128 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 33.9 s, the switch, typical | 1 | 55 | 68 | 64 | 340 | 1 |
| Around 33.9 s, the switch, slowest 1% | 1 | 75 | 622 | 3,677 | 1,892 | 966 |
| 10 to 29 s, typical | 1 | 53 | 60 | 1,763 | 176 | 47 |
| 10 to 29 s, slowest 1% | 1 | 70 | 137 | 19,547 | 781 | 459 |
| 29 to 42 s, typical | 1 | 48 | 62 | 58 | 269 | 0 |
| 29 to 42 s, slowest 1% | 1 | 59 | 86 | 14,075 | 177 | 330 |
| 42 to 80 s, typical | 1 | 46 | 55 | 56 | 186 | 0 |
| 42 to 80 s, slowest 1% | 1 | 119 | 619 | 578 | 2,536 | 1,050 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 33.9 s, the switch | america 78%, europe 14% | server:5 76%, server:6 12% | more than one 63%, one 37% |
| 10 to 29 s | america 48%, europe 38% | server:6 36%, server:5 34% | more than one 100%, one 0% |
| 29 to 42 s | america 46%, europe 23% | server:7 17%, server:5 13% | more than one 99%, one 1% |
| 42 to 80 s | america 97%, asia 3% | server:5 86%, server:3 8% | one 94%, more than one 6% |

### Machines, %

| 10 to 29 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 20; 25; 27 | 9; 10; 11 | 7; 28; 59 | 62; 71; 74 | 12; 21; 36 | 0; 0; 0 | 2; 2; 2 | 5; 6; 7 |
| server-5, alone (5) | 33; 36; 36 | 18; 21; 21 | 12; 21; 21 | 37; 45; 45 | 33; 36; 36 | 3; 3; 3 | 13; 29; 29 | 4; 5; 5 |
| server-6, alone (5) | 7; 7; 7 | 5; 6; 6 | 5; 7; 7 | 85; 86; 86 | 3; 3; 3 | 1; 1; 1 | 1; 3; 3 | 1; 2; 2 |
| server-7, alone (3) | 6; 11; 11 | 5; 8; 8 | 1; 5; 5 | 87; 90; 90 | 2; 4; 4 | 0; 0; 0 | 1; 2; 2 | 1; 1; 1 |
| shared by servers (21) | 45; 53; 58 | 17; 22; 23 | 5; 26; 47 | 25; 53; 55 | 42; 68; 75 | 1; 5; 11 | 9; 14; 17 | 8; 10; 13 |

| 29 to 42 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 29; 36; 38 | 11; 14; 15 | 7; 20; 59 | 53; 59; 66 | 19; 27; 53 | 0; 0; 0 | 3; 3; 3 | 13; 14; 15 |
| server-5, alone (5) | 22; 27; 27 | 14; 16; 16 | 8; 24; 24 | 54; 66; 66 | 21; 24; 24 | 2; 3; 3 | 10; 18; 18 | 3; 4; 4 |
| server-6, alone (5) | 26; 31; 31 | 13; 15; 15 | 10; 17; 17 | 50; 60; 60 | 23; 29; 29 | 1; 2; 2 | 22; 24; 24 | 4; 5; 5 |
| server-7, alone (3) | 7; 13; 13 | 5; 11; 11 | 1; 10; 10 | 88; 88; 88 | 2; 5; 5 | 0; 1; 1 | 1; 3; 3 | 1; 2; 2 |
| shared by servers (21) | 46; 55; 60 | 20; 23; 23 | 2; 31; 38 | 23; 50; 55 | 47; 72; 74 | 1; 5; 9 | 17; 24; 24 | 10; 13; 18 |

| 42 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 24; 31; 35 | 10; 11; 13 | 6; 23; 32 | 59; 68; 70 | 15; 25; 27 | 0; 0; 0 | 2; 3; 3 | 11; 15; 15 |
| server-5, alone (5) | 6; 8; 8 | 5; 7; 7 | 3; 9; 9 | 83; 90; 90 | 3; 3; 3 | 1; 1; 1 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 29; 35; 35 | 15; 20; 20 | 4; 30; 30 | 50; 67; 67 | 24; 35; 35 | 2; 3; 3 | 20; 33; 33 | 4; 5; 5 |
| server-7, alone (3) | 6; 13; 13 | 6; 11; 11 | 0; 7; 7 | 88; 88; 88 | 2; 5; 5 | 0; 1; 1 | 2; 3; 3 | 1; 2; 2 |
| shared by servers (21) | 47; 56; 61 | 20; 23; 23 | 3; 28; 42 | 24; 53; 55 | 47; 72; 76 | 1; 5; 7 | 19; 23; 26 | 10; 14; 16 |

| 80 to 120 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 27; 41; 44 | 9; 12; 12 | 6; 20; 32 | 51; 64; 70 | 21; 33; 40 | 0; 0; 0 | 2; 3; 3 | 8; 10; 11 |
| server-5, alone (5) | 9; 13; 13 | 9; 11; 11 | 2; 17; 17 | 82; 82; 82 | 3; 9; 9 | 0; 1; 1 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 33; 36; 36 | 16; 19; 19 | 6; 15; 15 | 44; 95; 95 | 27; 36; 36 | 1; 2; 2 | 20; 29; 29 | 4; 5; 5 |
| server-7, alone (3) | 8; 14; 14 | 7; 11; 11 | 1; 10; 10 | 85; 86; 86 | 2; 5; 5 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (21) | 51; 61; 66 | 19; 23; 24 | 2; 22; 45 | 25; 80; 88 | 56; 76; 81 | 1; 2; 7 | 13; 20; 21 | 7; 10; 13 |

| 120 to 140 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (22) | 26; 32; 34 | 10; 11; 12 | 8; 30; 41 | 57; 66; 73 | 17; 23; 40 | 0; 0; 0 | 2; 3; 3 | 8; 10; 10 |
| server-5, alone (5) | 7; 9; 9 | 6; 8; 8 | 2; 9; 9 | 86; 88; 88 | 2; 3; 3 | 0; 1; 1 | 1; 2; 2 | 1; 2; 2 |
| server-6, alone (5) | 30; 32; 32 | 16; 17; 17 | 6; 13; 13 | 46; 64; 64 | 23; 28; 28 | 2; 2; 2 | 17; 26; 26 | 4; 4; 4 |
| server-7, alone (3) | 7; 13; 13 | 7; 11; 11 | 2; 8; 8 | 85; 88; 88 | 2; 5; 5 | 0; 1; 1 | 2; 3; 3 | 1; 1; 1 |
| shared by servers (21) | 50; 59; 69 | 19; 28; 51 | 3; 9; 43 | 22; 40; 61 | 62; 76; 84 | 2; 3; 7 | 14; 19; 21 | 8; 10; 13 |

| From this step to the next, s | Machines | Half | 90% | Last | Which |
| --- | --- | --- | --- | --- | --- |
| building | 56 | 2 | 15 | 39 | machine 2 |
| built | 56 | 71 | 73 | 74 | machine 46 |
| starting the named servers and their witnesses | 13 | 72 | 72 | 72 | machine 10 |
| copying to the standbys | 1 | 33 | 33 | 33 | machine 0 |
| the standbys are whole | 1 | 0 | 0 | 0 | machine 0 |
| starting servers | 56 | 7 | 7 | 8 | machine 40 |
| bringing members online | 56 | 18 | 19 | 20 | machine 37 |
| time zero is | 56 | 0 | 0 | 0 | machine 9 |
| running in | 56 | 195 | 197 | 198 | machine 41 |

