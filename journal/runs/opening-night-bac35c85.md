### Joins, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 40.7 s, the switch | 4,045 | 0 | 3,326 | 5,125 | 10,083 | 19,416 | 128 | 340 |
| 10 to 15 s | 9,893 | 0 | 329 | 575 | 886 | 8,425 | 205 | 270 |
| 15 to 30 s | 29,949 | 0 | 415 | 600 | 1,090 | 7,986 | 205 | 270 |
| 30 to 40 s | 20,111 | 0 | 482 | 6,129 | 21,056 | 28,754 | 205 | 340 |
| 40 to 48 s | 16,140 | 0 | 2,655 | 4,453 | 8,663 | 28,727 | 128 | 340 |
| 48 to 60 s | 24,075 | 0 | 1,180 | 3,455 | 10,898 | 39,811 | 128 | 340 |
| 60 to 80 s | 24,905 | 145 | 1,101 | 3,665 | 13,086 | never | 128 | 340 |
| 80 to 100 s | 9,897 | 5,034 | never | never | never | never | 205 | 340 |
| 100 to 120 s | 9,903 | 9,900 | never | never | never | never | 120 | 120 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 40.7 s, the switch, typical | 1 | 48 | 56 | 92 | 3,126 | 0 |
| Around 40.7 s, the switch, slowest 1% | 1 | 53 | 57 | 5,167 | 8,283 | 0 |
| 10 to 15 s, typical | 1 | 43 | 45 | 45 | 195 | 0 |
| 10 to 15 s, slowest 1% | 1 | 78 | 108 | 134 | 1,038 | 0 |
| 15 to 30 s, typical | 1 | 44 | 44 | 45 | 281 | 0 |
| 15 to 30 s, slowest 1% | 1 | 106 | 158 | 375 | 895 | 0 |
| 30 to 40 s, typical | 1 | 48 | 49 | 49 | 336 | 0 |
| 30 to 40 s, slowest 1% | 1 | 46 | 50 | 20,208 | 1,876 | 0 |
| 40 to 48 s, typical | 1 | 51 | 53 | 61 | 2,475 | 0 |
| 40 to 48 s, slowest 1% | 1 | 53 | 54 | 2,361 | 8,549 | 0 |
| 48 to 60 s, typical | 1 | 53 | 54 | 58 | 1,015 | 0 |
| 48 to 60 s, slowest 1% | 1 | 57 | 63 | 9,325 | 4,814 | 0 |
| 60 to 80 s, typical | 1 | 52 | 54 | 58 | 933 | 0 |
| 60 to 80 s, slowest 1% | 14 | 649 | 489 | 7,708 | 5,927 | 0 |
| 80 to 100 s, typical | 1 | 51 | 55 | 57 | 1,719 | 0 |
| 80 to 100 s, slowest 1% | 3 | 110 | 261 | 3,328 | 14,394 | 0 |
| 100 to 120 s, typical | 0 | 41 | 41 | 61 | 7,142 | 0 |
| 100 to 120 s, slowest 1% | 0 | 40 | 40 | 232 | 18,326 | 0 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 40.7 s, the switch | europe 63%, asia 27% | server:6 32%, server:1 24% | one 90%, more than one 10% |
| 10 to 15 s | provider 52%, europe 21% | server:2 22%, server:18 15% | more than one 74%, one 26% |
| 15 to 30 s | provider 79%, europe 10% | server:2 32%, server:18 22% | one 69%, more than one 31% |
| 30 to 40 s | europe 96%, asia 3% | server:1 96%, server:7 3% | one 97%, more than one 3% |
| 40 to 48 s | europe 48%, america 26% | server:6 23%, server:1 21% | one 93%, more than one 7% |
| 48 to 60 s | america 70%, asia 15% | server:8 31%, server:5 26% | one 88%, more than one 12% |
| 60 to 80 s | asia 44%, america 34% | server:4 18%, server:12 16% | more than one 52%, one 48% |
| 80 to 100 s | europe 49%, asia 31% | server:1 35%, server:11 12% | more than one 100% |
| 100 to 120 s | europe 100% | server:196 100% | more than one 100% |

### Returns, ms

| Due | Count | Never ended | p50 | p90 | p99 | Last | Limit, p50 | Limit, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Around 40.7 s, the switch | 20,210 | 8,774 | 27,412 | never | never | never | 128 | 340 |
| 15 to 30 s | 150,075 | 416 | 370 | 1,215 | 10,878 | never | 205 | 270 |
| 30 to 40 s | 100,355 | 6,255 | 425 | 11,759 | never | never | 205 | 340 |
| 40 to 48 s | 80,372 | 59,216 | never | never | never | never | 205 | 340 |
| 48 to 60 s | 120,032 | 98,711 | never | never | never | never | 205 | 340 |
| 60 to 80 s | 50,145 | 42,296 | never | never | never | never | 205 | 340 |

| Of those that ended | Late start | Dial | Handshake | To the first word | Authority, transfer and checks | Catch up |
| --- | --- | --- | --- | --- | --- | --- |
| Around 40.7 s, the switch, typical | 1 | 47 | 46 | 158 | 10,431 | 114 |
| Around 40.7 s, the switch, slowest 1% | 1 | 45 | 47 | 42,523 | 11,720 | 1,104 |
| 15 to 30 s, typical | 1 | 45 | 46 | 47 | 231 | 0 |
| 15 to 30 s, slowest 1% | 1 | 81 | 118 | 11,635 | 1,951 | 1,031 |
| 30 to 40 s, typical | 1 | 49 | 50 | 51 | 255 | 0 |
| 30 to 40 s, slowest 1% | 1 | 49 | 54 | 26,983 | 12,069 | 2,086 |
| 40 to 48 s, typical | 1 | 50 | 50 | 928 | 16,060 | 90 |
| 40 to 48 s, slowest 1% | 2 | 58 | 52 | 41,757 | 12,418 | 2,020 |
| 48 to 60 s, typical | 2 | 51 | 52 | 3,066 | 15,418 | 90 |
| 48 to 60 s, slowest 1% | 2 | 49 | 53 | 38,295 | 6,582 | 3,596 |
| 60 to 80 s, typical | 2 | 52 | 53 | 3,329 | 11,556 | 76 |
| 60 to 80 s, slowest 1% | 2 | 48 | 49 | 25,254 | 12,289 | 2,015 |

| The slowest 1% | Site | Home | Dials |
| --- | --- | --- | --- |
| Around 40.7 s, the switch | europe 39%, america 30% | server:1 22%, server:4 9% | more than one 98%, one 2% |
| 15 to 30 s | provider 79%, america 12% | server:2 59%, server:18 14% | more than one 72%, one 28% |
| 30 to 40 s | asia 50%, europe 23% | server:4 7%, server:11 7% | one 69%, more than one 31% |
| 40 to 48 s | europe 36%, america 36% | server:1 17%, server:4 3% | more than one 98%, one 2% |
| 48 to 60 s | europe 40%, america 35% | server:1 26%, server:158 2% | more than one 91%, one 9% |
| 60 to 80 s | asia 37%, europe 34% | server:1 19%, server:4 5% | more than one 97%, one 3% |

### Machines, %

| 0 to 10 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 10; 12; 14 | 6; 8; 10 | 4; 19; 50 | 81; 87; 89 | 4; 10; 17 | 0; 0; 0 | 1; 1; 1 | 2; 2; 2 |
| server-1, alone (3) | 26; 32; 32 | 15; 16; 16 | 12; 12; 12 | 54; 55; 55 | 15; 28; 28 | 4; 4; 4 | 6; 17; 17 | 3; 11; 11 |
| server-2, alone (3) | 21; 27; 27 | 10; 13; 13 | 17; 36; 36 | 43; 73; 73 | 19; 22; 22 | 4; 6; 6 | 3; 7; 7 | 2; 5; 5 |
| server-5, alone (5) | 24; 30; 30 | 14; 17; 17 | 8; 36; 36 | 45; 63; 63 | 26; 29; 29 | 3; 7; 7 | 10; 18; 18 | 3; 3; 3 |
| server-6, alone (5) | 12; 19; 19 | 10; 12; 12 | 10; 30; 30 | 73; 83; 83 | 5; 19; 19 | 2; 3; 3 | 1; 4; 4 | 1; 2; 2 |
| server-7, alone (3) | 14; 16; 16 | 9; 11; 11 | 2; 42; 42 | 73; 84; 84 | 4; 16; 16 | 1; 4; 4 | 1; 2; 2 | 1; 2; 2 |
| shared by servers (138) | 25; 34; 42 | 13; 16; 21 | 7; 29; 66 | 52; 68; 80 | 18; 38; 61 | 1; 2; 11 | 3; 4; 6 | 2; 3; 5 |

| 10 to 15 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 12; 15; 18 | 7; 9; 10 | 5; 16; 58 | 76; 83; 87 | 5; 12; 21 | 0; 0; 0 | 1; 1; 1 | 4; 5; 5 |
| server-1, alone (3) | 29; 34; 34 | 16; 20; 20 | 2; 3; 3 | 53; 66; 66 | 18; 30; 30 | 3; 3; 3 | 7; 28; 28 | 4; 16; 16 |
| server-2, alone (3) | 23; 30; 30 | 11; 14; 14 | 16; 20; 20 | 50; 72; 72 | 14; 27; 27 | 4; 6; 6 | 4; 12; 12 | 3; 8; 8 |
| server-5, alone (5) | 35; 38; 38 | 15; 17; 17 | 7; 18; 18 | 42; 51; 51 | 34; 44; 44 | 4; 5; 5 | 19; 30; 30 | 5; 5; 5 |
| server-6, alone (5) | 16; 21; 21 | 10; 13; 13 | 4; 21; 21 | 72; 81; 81 | 6; 16; 16 | 1; 2; 2 | 1; 7; 7 | 3; 4; 4 |
| server-7, alone (3) | 15; 17; 17 | 9; 11; 11 | 6; 40; 40 | 68; 84; 84 | 5; 16; 16 | 1; 4; 4 | 1; 3; 3 | 1; 2; 2 |
| shared by servers (138) | 27; 35; 45 | 13; 17; 20 | 7; 31; 66 | 51; 65; 80 | 19; 35; 66 | 1; 2; 9 | 5; 6; 9 | 3; 4; 6 |

| 15 to 30 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 19; 22; 25 | 9; 10; 12 | 5; 23; 60 | 66; 74; 77 | 9; 20; 47 | 0; 0; 0 | 1; 1; 1 | 9; 10; 11 |
| server-1, alone (3) | 31; 37; 37 | 18; 18; 18 | 6; 11; 11 | 44; 57; 57 | 26; 38; 38 | 3; 4; 4 | 17; 35; 35 | 14; 20; 20 |
| server-2, alone (3) | 25; 31; 31 | 14; 14; 14 | 6; 22; 22 | 56; 63; 63 | 14; 31; 31 | 3; 6; 6 | 8; 17; 17 | 7; 10; 10 |
| server-5, alone (5) | 50; 52; 52 | 21; 22; 22 | 4; 9; 9 | 22; 29; 29 | 58; 61; 61 | 4; 7; 7 | 55; 68; 68 | 7; 8; 8 |
| server-6, alone (5) | 18; 23; 23 | 10; 11; 11 | 3; 31; 31 | 70; 79; 79 | 6; 24; 24 | 1; 3; 3 | 2; 8; 8 | 3; 5; 5 |
| server-7, alone (3) | 16; 17; 17 | 10; 12; 12 | 19; 33; 33 | 54; 81; 81 | 10; 15; 15 | 2; 3; 3 | 3; 4; 4 | 2; 3; 3 |
| shared by servers (138) | 29; 38; 46 | 15; 18; 22 | 7; 33; 65 | 46; 58; 71 | 24; 46; 65 | 1; 2; 11 | 10; 11; 12 | 5; 6; 8 |

| 30 to 40 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 21; 25; 29 | 10; 11; 12 | 5; 25; 60 | 62; 72; 77 | 11; 23; 45 | 0; 0; 0 | 1; 2; 2 | 10; 11; 11 |
| server-1, alone (3) | 32; 36; 36 | 19; 20; 20 | 5; 12; 12 | 45; 46; 46 | 26; 35; 35 | 3; 4; 4 | 17; 33; 33 | 14; 20; 20 |
| server-2, alone (3) | 24; 31; 31 | 14; 15; 15 | 9; 27; 27 | 53; 58; 58 | 13; 33; 33 | 3; 7; 7 | 8; 14; 14 | 6; 9; 9 |
| server-5, alone (5) | 46; 48; 48 | 21; 22; 22 | 5; 5; 5 | 28; 34; 34 | 52; 53; 53 | 2; 4; 4 | 51; 60; 60 | 7; 8; 8 |
| server-6, alone (5) | 25; 27; 27 | 10; 12; 12 | 11; 48; 48 | 59; 69; 69 | 11; 40; 40 | 2; 5; 5 | 2; 9; 9 | 4; 6; 6 |
| server-7, alone (3) | 16; 16; 16 | 10; 12; 12 | 22; 39; 39 | 49; 81; 81 | 10; 18; 18 | 2; 3; 3 | 2; 4; 4 | 2; 3; 3 |
| shared by servers (138) | 30; 38; 47 | 15; 19; 21 | 8; 26; 63 | 46; 57; 69 | 25; 47; 66 | 1; 2; 9 | 10; 11; 13 | 5; 6; 7 |

| 40 to 48 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 25; 30; 37 | 11; 13; 14 | 6; 27; 66 | 57; 66; 74 | 17; 29; 53 | 0; 0; 0 | 2; 2; 3 | 7; 11; 11 |
| server-1, alone (3) | 29; 33; 33 | 19; 19; 19 | 4; 17; 17 | 44; 49; 49 | 21; 29; 29 | 3; 5; 5 | 8; 24; 24 | 7; 21; 21 |
| server-2, alone (3) | 24; 29; 29 | 13; 15; 15 | 16; 20; 20 | 49; 56; 56 | 15; 28; 28 | 4; 6; 6 | 4; 11; 11 | 3; 10; 10 |
| server-5, alone (5) | 24; 31; 31 | 16; 18; 18 | 6; 12; 12 | 52; 65; 65 | 20; 26; 26 | 5; 10; 10 | 3; 9; 9 | 2; 6; 6 |
| server-6, alone (5) | 49; 58; 58 | 20; 22; 22 | 5; 42; 42 | 22; 28; 28 | 51; 53; 53 | 1; 3; 3 | 49; 66; 66 | 7; 7; 7 |
| server-7, alone (3) | 16; 19; 19 | 10; 11; 11 | 11; 34; 34 | 62; 80; 80 | 8; 19; 19 | 1; 3; 3 | 2; 3; 3 | 1; 3; 3 |
| shared by servers (138) | 30; 39; 46 | 16; 19; 25 | 7; 26; 67 | 44; 57; 71 | 26; 48; 66 | 1; 2; 9 | 8; 11; 12 | 5; 6; 9 |

| 48 to 60 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 27; 32; 38 | 12; 14; 17 | 7; 32; 54 | 52; 64; 70 | 20; 36; 47 | 0; 0; 0 | 3; 3; 4 | 6; 9; 12 |
| server-1, alone (3) | 30; 34; 34 | 17; 21; 21 | 5; 9; 9 | 48; 55; 55 | 21; 35; 35 | 3; 3; 3 | 8; 26; 26 | 5; 27; 27 |
| server-2, alone (3) | 22; 31; 31 | 13; 15; 15 | 4; 24; 24 | 61; 62; 62 | 10; 34; 34 | 3; 7; 7 | 4; 11; 11 | 3; 11; 11 |
| server-5, alone (5) | 20; 25; 25 | 15; 18; 18 | 6; 25; 25 | 56; 68; 68 | 16; 19; 19 | 2; 4; 4 | 3; 7; 7 | 2; 5; 5 |
| server-6, alone (5) | 46; 55; 55 | 22; 24; 24 | 5; 45; 45 | 24; 30; 30 | 49; 54; 54 | 2; 4; 4 | 44; 57; 57 | 6; 6; 6 |
| server-7, alone (3) | 17; 17; 17 | 11; 12; 12 | 11; 26; 26 | 60; 82; 82 | 7; 12; 12 | 1; 3; 3 | 2; 4; 4 | 1; 4; 4 |
| shared by servers (138) | 31; 41; 48 | 17; 20; 24 | 7; 24; 64 | 42; 54; 68 | 30; 52; 66 | 1; 2; 10 | 8; 10; 11 | 6; 6; 8 |

| 60 to 80 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 26; 30; 36 | 12; 14; 16 | 6; 32; 56 | 54; 64; 72 | 17; 36; 66 | 0; 0; 0 | 4; 4; 5 | 6; 10; 13 |
| server-1, alone (3) | 31; 36; 36 | 18; 21; 21 | 5; 9; 9 | 46; 52; 52 | 23; 39; 39 | 3; 3; 3 | 8; 22; 22 | 7; 27; 27 |
| server-2, alone (3) | 23; 31; 31 | 14; 16; 16 | 10; 22; 22 | 53; 57; 57 | 13; 36; 36 | 3; 6; 6 | 5; 17; 17 | 3; 13; 13 |
| server-5, alone (5) | 19; 23; 23 | 15; 17; 17 | 2; 16; 16 | 63; 73; 73 | 10; 18; 18 | 1; 3; 3 | 2; 6; 6 | 2; 5; 5 |
| server-6, alone (5) | 46; 53; 53 | 24; 26; 26 | 3; 42; 42 | 22; 28; 28 | 51; 53; 53 | 2; 2; 2 | 46; 70; 70 | 6; 7; 7 |
| server-7, alone (3) | 17; 18; 18 | 10; 13; 13 | 11; 24; 24 | 59; 78; 78 | 8; 11; 11 | 1; 2; 2 | 2; 5; 5 | 1; 5; 5 |
| shared by servers (138) | 31; 40; 46 | 17; 20; 27 | 6; 26; 61 | 42; 54; 70 | 29; 50; 62 | 1; 2; 8 | 8; 10; 11 | 6; 7; 9 |

| 80 to 100 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 25; 47; 55 | 11; 14; 16 | 4; 24; 61 | 56; 67; 74 | 17; 48; 63 | 0; 0; 0 | 3; 5; 5 | 3; 7; 8 |
| server-1, alone (3) | 41; 43; 43 | 21; 22; 22 | 13; 14; 14 | 29; 33; 33 | 43; 47; 47 | 3; 5; 5 | 11; 13; 13 | 11; 14; 14 |
| server-2, alone (3) | 0; 0; 0 | 23; 25; 25 | 10; 20; 20 | 67; 72; 72 | 13; 20; 20 | 0; 0; 0 | 0; 0; 0 | 2; 2; 2 |
| server-5, alone (5) | 30; 33; 33 | 23; 23; 23 | 2; 35; 35 | 46; 48; 48 | 30; 47; 47 | 1; 4; 4 | 5; 7; 7 | 4; 5; 5 |
| server-6, alone (5) | 34; 44; 44 | 24; 29; 29 | 7; 41; 41 | 37; 72; 72 | 42; 51; 51 | 0; 2; 2 | 5; 46; 46 | 4; 6; 6 |
| server-7, alone (3) | 18; 20; 20 | 12; 13; 13 | 11; 19; 19 | 58; 77; 77 | 9; 13; 13 | 2; 2; 2 | 2; 3; 3 | 1; 3; 3 |
| shared by servers (138) | 30; 41; 47 | 17; 20; 25 | 5; 28; 65 | 45; 78; 85 | 25; 49; 63 | 1; 2; 5 | 6; 8; 9 | 4; 5; 7 |

| 100 to 120 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 28; 43; 52 | 12; 15; 17 | 5; 24; 65 | 51; 62; 67 | 21; 41; 58 | 0; 0; 0 | 4; 4; 4 | 1; 2; 3 |
| server-1, alone (3) | 36; 44; 44 | 24; 25; 25 | 11; 13; 13 | 27; 43; 43 | 45; 51; 51 | 1; 4; 4 | 8; 9; 9 | 8; 14; 14 |
| server-2, alone (3) | 0; 0; 0 | 27; 29; 29 | 20; 24; 24 | 53; 75; 75 | 21; 27; 27 | 0; 0; 0 | 0; 0; 0 | 2; 2; 2 |
| server-5, alone (5) | 30; 34; 34 | 28; 30; 30 | 2; 39; 39 | 35; 43; 43 | 40; 48; 48 | 1; 2; 2 | 7; 8; 8 | 5; 6; 6 |
| server-6, alone (5) | 22; 41; 41 | 29; 35; 35 | 4; 39; 39 | 44; 65; 65 | 28; 54; 54 | 0; 1; 1 | 2; 7; 7 | 3; 6; 6 |
| server-7, alone (3) | 17; 20; 20 | 12; 13; 13 | 12; 28; 28 | 59; 76; 76 | 7; 17; 17 | 1; 2; 2 | 2; 2; 2 | 2; 2; 2 |
| shared by servers (138) | 33; 44; 50 | 18; 22; 27 | 5; 23; 54 | 41; 73; 84 | 31; 54; 63 | 1; 2; 6 | 4; 5; 7 | 4; 4; 7 |

| 120 to 150 s: median; 90%; most | Computing | Network and other | Stolen | Idle | Waited for a core | For the disk | MB/s out | In |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clients (88) | 29; 54; 61 | 14; 19; 22 | 4; 20; 54 | 49; 59; 68 | 24; 55; 65 | 0; 0; 0 | 6; 21; 22 | 2; 5; 5 |
| server-1, alone (3) | 39; 40; 40 | 24; 25; 25 | 10; 17; 17 | 27; 34; 34 | 41; 44; 44 | 2; 2; 2 | 11; 146; 146 | 11; 22; 22 |
| server-2, alone (3) | 38; 44; 44 | 20; 20; 20 | 12; 19; 19 | 30; 32; 32 | 36; 37; 37 | 4; 5; 5 | 21; 29; 29 | 4; 5; 5 |
| server-5, alone (5) | 33; 41; 41 | 28; 29; 29 | 2; 18; 18 | 36; 38; 38 | 37; 44; 44 | 1; 2; 2 | 9; 12; 12 | 6; 8; 8 |
| server-6, alone (5) | 34; 38; 38 | 29; 33; 33 | 3; 35; 35 | 32; 35; 35 | 39; 48; 48 | 0; 0; 0 | 4; 13; 13 | 5; 7; 7 |
| server-7, alone (3) | 19; 19; 19 | 12; 13; 13 | 8; 25; 25 | 60; 75; 75 | 9; 15; 15 | 1; 2; 2 | 2; 2; 2 | 2; 2; 2 |
| shared by servers (138) | 37; 45; 53 | 20; 27; 33 | 4; 24; 54 | 35; 48; 58 | 39; 60; 75 | 1; 2; 8 | 4; 7; 10 | 6; 18; 40 |

Traceback (most recent call last):
  File "/work/wt/lead/scripts/where-time-goes", line 262, in <module>
    main(Path(sys.argv[1]), Path(sys.argv[2]), [float(word) for word in sys.argv[3:]])
  File "/work/wt/lead/scripts/where-time-goes", line 256, in main
    setup(found)
  File "/work/wt/lead/scripts/where-time-goes", line 218, in setup
    times = {step.strip(): float(at) for at, step in lines}
            ^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^^
  File "/work/wt/lead/scripts/where-time-goes", line 218, in <dictcomp>
    times = {step.strip(): float(at) for at, step in lines}
                           ^^^^^^^^^
ValueError: could not convert string to float: '171162..57'
