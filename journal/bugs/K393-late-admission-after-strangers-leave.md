# K393: A user gets in late after strangers leave

Open, seen in one run of one, and not traced. At `c3fa9420`,
`npm run promises -- stories --seed 39112 --story everyField --story strangers` failed one of the 12 cases of
`usersGetInOnceStrangersLeave`. A TypeScript client that had tried for 15 s got in after 5,156 ms. The limit is 5 s.
The machine was shared and busy. It has no expected failure, since it depends on real time.
