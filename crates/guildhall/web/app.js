var Ee=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}},ut=class extends Error{isCertain;name="Outdated";constructor(e=!0){super(
"the server has sent what only a later release can read; upgrade this program, or reload this page"),this.isCertain=e}};function y(n,e){if(!n)throw new Ee(e)}var Fu="6368616e6e656c";function Vr(n){return n.endsWith(`${Fu}00`)?"SinceJoin":n.endsWith(`${Fu}01`)?"Full":null}function te(n){return Vr(n)!==null}function wm(n,e){return`${n.slice(0,48)}${Fu}${e===
"Full"?"01":"00"}`}function ym(n){if(n.kind==="Expire")return n.retention_s>0;if(n.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Jump","Missing","Upgrade","Later"].includes(n.kind);let e=n.
value;return e.kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function $a(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var Wa=n=>n?`"${n}" `:"";function pr(n,e=""){if(typeof n!="number")throw new TypeError(Wa(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(Wa(e)+"expected integer >= 0, got "+n);return n}function vm(n,e=""){if(typeof n!="boolean")throw new TypeError(Wa(e)+"expected boolean, got type="+typeof n);return n}function wn(n,e,t=""){if($a(n)&&(e===void 0||n.length===e))return n;e!==void 0&&pr(
e,"length");let r=$a(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=Wa(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function ju(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function bm(n,e){wn(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ga(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}function qu(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}var km=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",$b=Array.from({length:256},(n,e)=>e.toString(16).padStart(2,"0"));function We(n){if(wn(n),km)return n.toHex();
let e=[],t="";for(let r of n)e.push($b[r]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function xm(n){return n>=48&&n<=57?n-48:n>=65&&n<=70?n-55:n>=97&&n<=102?n-87:void 0}function He(n){
if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);if(km)try{return Uint8Array.fromHex(n)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=n.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let r=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=xm(n.charCodeAt(o)),a=xm(n.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=n[o]+n[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}r[s]=i*16+a}return r}function Mt(...n){let e=0;for(let r=0;r<n.length;r++){let s=n[r];wn(s),e+=s.length}let t=new Uint8Array(e);for(let r=0,s=0;r<n.length;r++){let o=n[r];t.set(o,s),s+=o.length}return t}function Ku(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function Wb(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function $u(n,e){return Wb((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}function go(n=32){pr(n,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(n>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${n}`);return e.getRandomValues(new Uint8Array(n))}var Wu=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var Gu=Array.from("0123456789abcdef",n=>n.charCodeAt(0)),Sm=Int8Array.from({length:128},(n,e)=>Gu.indexOf(e)),Gb=54e4,yn=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,y(this.items<=Gb+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return y(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let r=this.skip(e);r<this.offset;r++){let s=this.bytes[r];t.push(Gu[s>>4],Gu[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let r=this.skip(e),s=this.offset-1;s>=r;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let r=0;r<5;r++){let s=this.number(1);if(t+=(s&127)*128**r,s<128)return y((s>0||r===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Ee("Malformed")}},mi=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:r}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Sm[e.
charCodeAt(o)]??-1)<<4|(Sm[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");r[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:zn(e);if(this.length((t??e).
length),t)this.put(t);else for(let r=0;r<e.length;r++)this.number(1,e.charCodeAt(r))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let r=this.
grow(e),s=t;r<this.size;r++,s>>>=8)this.buffer[r]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function re(n,e){let t=new mi;return n.write(t,e),t.finish()}function Ce(n,e){let t=new yn(e),r=n.read(t);return y(t.left===0,"Malformed"),r}function Em(n,e){let t=new yn(e),r=n.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);y(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:r,additions:s}}function Om(n){return{read:e=>e.
number(n),write:(e,t)=>e.number(n,t)}}var pt=Om(1),C=Om(4),j={read:n=>BigInt(n.number(4))+(BigInt(n.number(4))<<32n),write(n,e){n.number(4,Number(e&0xffffffffn)),n.number(4,Number(e>>32n))}};function Tt(...n){
return{read(e){let t=n[e.number(1)];return y(t!==void 0,"Malformed"),t},write(e,t){let r=n.indexOf(t);if(r<0)throw new RangeError(`${String(t)} is not one of ${n.join(", ")}`);e.number(1,r)}}}var pe=Tt(
!1,!0),ct={read:n=>new Uint8Array(n.take(n.length())),write(n,e){n.length(e.length),n.put(e)}},Vb=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),zb=new TextEncoder;function zn(n){return zb.encode(n)}
var me={read(n){try{return Vb.decode(n.take(n.length()))}catch{throw new Ee("Malformed")}},write:(n,e)=>n.text(e)};function Xn(n){return{read:e=>e.hex(n),write(e,t){if(t.length!==2*n)throw new RangeError(
`expected ${2*n} hexadecimal digits`);e.hex(t)}}}function B(n){return{read:e=>pe.read(e)?n.read(e):null,write(e,t){pe.write(e,t!==null),t!==null&&n.write(e,t)}}}function M(n,e){return{read(t){let r=[];
for(let s=t.count(e);s>0;s--)r.push(n.read(t));return r},write(t,r){t.length(r.length);for(let s of r)n.write(t,s)}}}function oe(n,e){return{read:t=>[n.read(t),e.read(t)],write(t,r){n.write(t,r[0]),e.
write(t,r[1])}}}function Am(n,e){let t=M(oe(me,n),e),r=([s])=>We(re(me,s));return{read(s){let o=t.read(s),i=o.map(r);return y(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>r(i)<r(a)?-1:1))}}function S(n){let e=Object.entries(n).map(([t,r])=>({name:t,field:r}));return{read(t){let r={};for(let{name:s,field:o}of e)r[s]=o.read(t);return r},write(t,r){for(let{
name:s,field:o}of e)o.write(t,r[s])}}}function Ms(n,e){return{read:t=>Object.assign(n.read(t),e.read(t)),write(t,r){n.write(t,r),e.write(t,r)}}}function xn(n,e){let[t,r]=[Tt(0,1,2),B(n)];return{read(s){
let o=t.read(s);return o===2?[r.read(s),e.read(s)]:[o===1?n.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),r.write(s,o),i!==void 0&&e.write(s,i)}}}function vn(n,e,t){return{read:r=>e(n.
read(r)),write:(r,s)=>n.write(r,t(s))}}var gi={value:Tt()};function he(n){let e=Object.entries(n).map(([r,s])=>({kind:r,body:S(s)})),t=Tt(...e);return{read(r){let{kind:s,body:o}=t.read(r);return{kind:s,
...o.read(r)}},write(r,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(r,o),o.body.write(r,s)}}}var[Mm,Xb]=[16,1024],tn=S({tag:pt,value:ct});function Jn({tag:n}){return n>=128}function Vu(n,e){return{read(t){let r=n.read(t);return y(e(r),"Malformed"),r},write:n.write}}function wi(n){return Vu(tn,
({value:e})=>e.length<=n)}function zu(n){return n.length<=Mm&&n.reduce((e,{value:t})=>e+t.length,0)<=Xb}var mr=Vu(M(tn,Mm),n=>zu(n)&&n.every(({tag:e,value:t},r)=>t.length>0&&e>(n[r-1]?.tag??-1))),wo=Vu(
mr,n=>n.length>0);function yo(n,e,t){let r=S({...n,[e]:xn(t,wo)});return{read(s){let o=r.read(s),[i,a]=o[e];return o[e]=i,a?{...o,extensions:a}:o},write:(s,o)=>r.write(s,{...o,[e]:[o[e],o.extensions?.
length?o.extensions:void 0]})}}var mt=j,gt=j;var bo=4,Yn=1,Rm=2,ft=3,Rs=4,zr=1,xi=6,b=Xn(32),_=Xn(32),be=Xn(64),rt=Xn(16),ce="00".repeat(32);function ie(n){return S({value:n,signature:be})}var Xu=Tt("Member","Moderator","Owner"),Ls=Tt("SinceJoin",
"Full"),za=S({name:me,home:B(_)}),vi=he({Salt:{value:rt},Hash:{value:b}}),vo=S({position:mt,cover:vi}),Va=Xn(16),Jb=he({Homeless:{},Home:{home:_},Demoted:{home:B(_),demoted:mt},Named:{home:B(_),demoted:B(
mt),naming:vo},Keyed:{home:B(_),demoted:B(mt),naming:B(vo),recovery:Va,number:C},Extended:{home:B(_),demoted:B(mt),naming:B(vo),keys:B(S({recovery:Va,number:C})),extensions:wo}}),Zn=vn(S({role:Xu,joined:mt,
joined_at:C,floor:mt,name:me,end:Jb}),({role:n,joined:e,joined_at:t,floor:r,name:s,end:o})=>{let i={name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],
l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0},f={role:n,joined:e,joined_at:t,floor:r,profile:i,demoted:a,naming:c,keys:l};return o.kind==="Extended"?{...f,keys:o.keys??
l,extensions:o.extensions}:f},({role:n,joined:e,joined_at:t,floor:r,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l},extensions:f})=>{let u=h=>({role:n,joined:e,joined_at:t,floor:r,
name:s,end:h});return f?.length?u({kind:"Extended",home:o,demoted:i,naming:a,keys:c?{recovery:c,number:l}:null,extensions:f}):u(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"\
Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Homeless"}:{kind:"Home",home:o})}),Tm=S({expires:C,uses:B(C)}),Lm=S({is_paused:pe,per_minute:B(C)}),Cm={Link:{},
Offer:{},Gated:{gate:Lm},Lasting:{gate:Lm}},Yb=S({maker:_,position:mt,use:he({...Cm,Extended:{extensions:wo,use:he(Cm)}})}),Xa=vn(S({expires:C,end:xn(C,Yb)}),({expires:n,end:[e,t]})=>{let r=t?.use.kind===
"Extended"?t.use.use:t?.use,s=t?.use.kind==="Extended"?{extensions:t.use.extensions}:{};return{expires:n,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:r?.kind==="Offer"}:null,gate:{...r&&
"gate"in r?r.gate:{is_paused:!1,per_minute:null},is_lasting:r?.kind==="Lasting"},...s}},({expires:n,uses:e,origin:t,gate:r,extensions:s})=>{let o={kind:t?.is_offer?"Offer":"Link"},a=r.is_lasting||r.is_paused||
r.per_minute!==null?{kind:r.is_lasting?"Lasting":"Gated",gate:r}:o,c=s?.length?{kind:"Extended",extensions:s,use:a}:a;return{expires:n,end:[e,t?{...t,use:c}:void 0]}}),Ju=S({user:_,time:C}),Zb=S({read_only:pe,
slow_s:C,no_circles:pe,guarded:pe,heir:B(_),closed:pe}),Yu={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1,locked:!1,previewed:!1},Zu=1024,Ja=M(S({index:mt,position:gt}),Zu),Qb=S({
locked:pe,previewed:pe,extensions:mr}),ek=S({losses:M(gt,1024),name:xn(vo,Qb),topic:B(vo),rules:Zb}),Ya=vn(S({name:me,topic:me,full_since:xn(mt,Ja),retention_s:B(C),keys_open:pe,keys:Am(ct,128),end:xn(
j,xn(Ju,ek))}),({full_since:[n,e],end:[t,r],...s})=>{y(e?.length!==0,"Malformed");let o=r?.[1],i=o?.name[1];return{...s,full_since:n,jumps:e??[],seal:t,format:i?Rs:o?ft:r?Rm:Yn,closed:r?.[0]??null,losses:o?.
losses??[],namings:[o?.name[0]??null,o?.topic??null],rules:o?{...o.rules,locked:i?.locked??!1,previewed:i?.previewed??!1}:Yu,extensions:i?.extensions??[]}},({full_since:n,jumps:e,seal:t,format:r,closed:s,
losses:o,namings:[i,a],rules:c,extensions:l,...f})=>{let u=r>ft?{locked:c.locked,previewed:c.previewed,extensions:l}:void 0,h=r>Rm?{losses:o,name:[i,u],topic:a,rules:c}:void 0;return{...f,full_since:[
n,e.length>0?e:void 0],end:[t,r>Yn?[s,h]:void 0]}}),Za=S({name:me,naming:B(vo),created:mt,is_archived:pe,extensions:mr}),yi=S({settings:b,roster:b,members:j,bans:b,invites:b}),xo=1n<<56n,ko={read(n){let e=yi.
read(n),t=e.members/xo;y(t<32n,"Malformed");let r=(o,i,a)=>{let c=t&o?i.read(n):a;return y(!(t&o)||c!==a,"Malformed"),c},s={channels:r(1n,b,ce),citation:r(2n,j,0n),extensions:r(4n,b,ce),timeouts:r(8n,
b,ce),preview:r(16n,b,ce)};return{...e,members:e.members%xo,...s}},write(n,e){let{channels:t,citation:r,extensions:s,timeouts:o,preview:i}=e,a=(l,f)=>f===ce?0n:l,c=a(1n,t)|(r===0n?0n:2n)|a(4n,s)|a(8n,
o)|a(16n,i);yi.write(n,{...e,members:e.members%xo+c*xo}),c&1n&&b.write(n,t),c&2n&&j.write(n,r),c&4n&&b.write(n,s),c&8n&&b.write(n,o),c&16n&&b.write(n,i)}},So=he({Settings:{value:b},Roster:{root:b,members:j},
Bans:{value:b},Invites:{value:b},Channels:{value:b},Citation:{value:j},Extensions:{value:b},Timeouts:{value:b},Preview:{value:b}});function Cs(n){return he({Empty:{},Leaf:{key:_,value:n},Branch:{},Pruned:{
value:b}})}var Eo=S({version:pt,owner:_,server:_,salt:rt}),Oo=S({version:pt,group:b,previous:b,tenure:C,server:_}),Qa=S({order:ie(Oo),key:_}),Ao=S({version:pt,group:b,previous:b,owner:_}),tk=S({shared:C,records:ct,
owner:_,owner_key:_,has_standing_order:pe}),nk=S({shared:C,records:ct}),rk=S({left:M(b),carried:M(nk),owner:_,owner_keys:M(_),keeps_standing_order:pe}),bi=vn(S({version:pt,group:b,after:b,server:_,rest:xn(
tk,rk)}),({rest:[n,e],...t})=>({...t,overrules:n,settles:e??null}),({overrules:n,settles:e,...t})=>({...t,rest:[n,e??void 0]})),sk=he({None:{},Last:{value:be},Earlier:{records:C,signature:be}}),Qu=S({
version:pt,group:b,previous:b,tenure:C,server:_,key:_,number:C,copied:C,order:B(ie(bi)),entrustment:sk}),ok=he({StandingOrder:{value:pe},Standby:{value:B(_)},OwnerKey:{value:_},Later:{value:wi(64)}}),
gr=S({version:pt,group:b,previous:b,change:ok}),St=he({Genesis:{charter:ie(Eo),key:_,signature:be},Handoff:{succession:ie(Qa),release:be},Owner:{change:ie(Ao),witness:be},Loss:{value:Qu,signature:be},
Amendment:{amendment:ie(gr),consent:B(be),witness:be},Later:{value:tn}}),Ae=S({server:_,addresses:M(me,8)}),Mo=yo({hint:Ae,serial:j,name:me,web:B(me)},"web",me),Im=he({Card:{value:ie(Mo)},Hint:{value:Ae}}),
Vt=S({skipped:C,records:M(St),card:B(ie(Mo))});var nn=S({recovery:_,appointment:be,number:C,key:_,signature:be}),Pm=he({First:{},Appointing:{value:Va},Certified:{value:nn}}),eh=he({First:{value:b},Group:{id:b,hints:M(Ae)},Handle:{value:me},Home:{value:Ae}}),
ec=S({number:B(C),bytes:ct}),tc=S({version:j,bytes:ct}),Nm=he({Unlisted:{},Restored:{value:C},Unknown:{},Unfollowed:{}}),th=S({serial:j,home:B(Ae),signature:be}),ki=S({base:_,recovery:_,namer:_}),nh=S(
{binding:ki,home:B(Ae),signature:be}),[_m,Bm]=[B(tc),B(Nm)],nc=vn(S({user:_,certificate:nn,notes:M(ec),joined:M(b),end:he({Absent:{},Present:{markers:tc},Extended:{markers:_m,gap:Bm,unused:B(be)},Resident:{
markers:_m,gap:Bm,residence:th}})}),({user:n,certificate:e,notes:t,joined:r,end:s})=>({user:n,certificate:e,notes:t,joined:r,markers:"markers"in s?s.markers:null,gap:"gap"in s?s.gap:{kind:"Unlisted"},
residence:"residence"in s?s.residence:null}),({markers:n,gap:e,residence:t,...r})=>({...r,end:t?{kind:"Resident",markers:n,gap:e,residence:t}:{kind:"Extended",markers:n,gap:e,unused:null}})),rc=S({home:_,
vault:nc,untold:M(Ae)}),sc=S({home:_,over:b,vault:nc}),Hm=S({notes:M(ec),gap:B(Nm)}),oc=S({home:_,recovery:_}),ic=S({user:_,home:_,handle:me,place:j});var ik=he({ReadOnly:{value:pe},SlowS:{value:C},NoCircles:{value:pe},Guarded:{value:pe},Heir:{value:B(_)},Closed:{value:pe},Locked:{value:pe},Previewed:{value:pe}}),ak=he({Name:{value:me},Topic:{value:me},
History:{value:Ls},RetentionS:{value:B(C)},KeysOpen:{value:pe},Key:{name:me,value:B(ct)},Rule:{value:ik},Later:{value:tn}}),ck=he({Create:{name:me,history:Ls},Rename:{channel:b,name:me},Archive:{channel:b,
is_archived:pe}}),Nn=he({Message:{content_type:me,body:ct},Create:{name:me,history:Ls,profile:za},Join:{invite:_,proof:be,profile:za},Add:{user:_},Leave:{},Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{
user:_,role:Xu},SetProfile:{value:za},Set:{value:ak},Invite:{key:_,terms:Tm},Revoke:{key:_},Retract:{position:gt,salt_hash:b},Purge:{ranges:M(S({start:gt,end:gt}))},PassOwnership:{user:_,record:B(ie(Ao))},
Removal:{user:_},Expire:{before:gt,retention_s:C},Seal:{position:mt,previous:b,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},Close:{value:Ju},Home:{home:_,contacts:M(
Im,4)},SetName:{value:me},SetHome:{value:B(_)},Loss:{tenure:C,first_lost:gt,owner:B(S({user:_,is_admitted:pe}))},Certify:{user:_,certificate:nn},PauseInvite:{key:_,is_paused:pe},RateInvite:{key:_,per_minute:B(
C)},Standby:{value:B(Ae)},Missing:{ranges:M(S({start:gt,end:gt}))},CertifyAtHome:{user:_,certificate:nn},Channel:{value:ck},BeginChannel:{value:Ls},Rehome:{user:_,recovery:_,residence:th},Later:{value:tn},
Timeout:{user:_,for_s:C},KeepInvite:{key:_,is_lasting:pe},Jump:{position:gt}}),Um=vn(S({end:he({Absent:{},Present:{turn:C},Extended:{turn:B(C),extensions:wo},Pass:{turn:B(C),pass:C,extensions:mr}}),covers:M(
B(vi),2),signer:Pm}),({end:n,covers:e,signer:t})=>{let r="extensions"in n&&n.extensions.length>0?{extensions:n.extensions}:{};return{turn:"turn"in n?n.turn:null,covers:e,signer:t,pass:"pass"in n?n.pass:
null,...r}},({turn:n,covers:e,signer:t,pass:r,extensions:s=[]})=>r!==null?{end:{kind:"Pass",turn:n,pass:r,extensions:s},covers:e,signer:t}:s.length>0?{end:{kind:"Extended",turn:n,extensions:s},covers:e,
signer:t}:{end:n===null?{kind:"Absent"}:{kind:"Present",turn:n},covers:e,signer:t}),Si={turn:null,covers:[],signer:{kind:"First"},pass:null},Dm=S({version:pt,author:_,salt:rt,deadline:C,content:Nn}),rh={
read(n){let e=Dm.read(n);return Object.assign(e,{annex:e.version<ft?Si:Um.read(n)})},write(n,e){Dm.write(n,e),e.version>=ft&&Um.write(n,e.annex)}},Ts=Ms(rh,S({signature:be})),jm=S({invite:_,proof:be,pass:B(
C)}),It=S({stream:b,entry:Ts}),lk=Tt("Message","Purge","State","Seal"),Fm=he({Full:{time:C,entry:Ts,changes:M(So)},Withheld:{time:C,author:b,entry:b,purge:mt},Stripped:{time:C,entry:Ts,changes:M(So),purge:mt},
WithheldChanging:{time:C,author:b,entry:b,changes:M(So),purge:mt}}),qm={read(n){let e=Fm.read(n);return e.kind!=="WithheldChanging"?e:(y(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(n,e){
let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;Fm.write(n,e.kind==="Withheld"&&t?{...e,kind:"WithheldChanging",changes:t}:e)}},Qn=S({stream:b,position:mt,previous:b,tree:b,tenure:C,time:C,
class:lk,messages:j,state:b,author:b,entry:b}),Xr=S({stream:b,position:mt,id:b}),Km=S({position:mt,previous:b,peaks:M(b),roots:ko,messages:j,tenure:C,time:C});var fk=n=>n/2**32|0,uk=n=>n>>>0;function $m(n,e,t,r){let s=fk(t),o=uk(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var Ei=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){pr(e,"blockLen"),pr(t,"outputLen"),pr(r,"padOffset"),vm(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=qu(this.buffer)}update(e){ju(this),wn(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=qu(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
ju(this),bm(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),$m(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function sh(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var oh=sh(new Uint32Array(8),Math.sqrt,-1516613119);var ih=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Wm=sh(new Int32Array(64),Math.cbrt,-366505483),ac=new Int32Array(new ArrayBuffer(64)),ah=!1;function zm(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var hk=new Int32Array(8);function Xm(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],v=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((v>>>17|v<<15)^(v>>>19|v<<13)^v>>>10)|0)|0,e[d]=p}f=((l+Wm[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],v=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((v>>>17|v<<15)^(v>>>19|v<<13)^v>>>10)|0)|0,
e[m]=g}f=((l+Wm[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function dk(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Xm(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)zm(i,a,o[a>>>2]);return i}function pk(n,e,t,r){let s=!ah,o=s?ac:new Int32Array(16),i=s?hk:new Int32Array(8);s&&(ah=!0);try{return dk(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(ah=!1)}}function mk(n,e){let t=n.outputLen;return Ku(n,119,(r,s)=>pk(r,s,e,t))}var lh=class extends Ei{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)ac[r]=e.getInt32(t,!1);Xm(this.S,ac)}roundClean(){for(let e=0;e<16;e++)ac[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},fh=class extends lh{constructor(){super(
32,oh)}};var Gm=(()=>{let n=new Uint32Array(160),e=BigInt,t=e(2),r=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/r;while(l<f);n[i++]=Number(f/s),n[i++]=Number(f%s)}return n})(),cc=new Uint32Array(16),lc=new Uint32Array(16),gk=new Int32Array(16),ch=!1;function Jm(n,e,t){let r=n[0]|0,s=n[1]|
0,o=n[2]|0,i=n[3]|0,a=n[4]|0,c=n[5]|0,l=n[6]|0,f=n[7]|0,u=n[8]|0,h=n[9]|0,d=n[10]|0,p=n[11]|0,m=n[12]|0,g=n[13]|0,w=n[14]|0,v=n[15]|0;for(let E=0;E<80;E++){let A=E&15;if(E>=16){let R=e[A+1&15],D=t[A+1&
15],$=e[A+14&15],W=t[A+14&15],ae=R>>>1^D<<31^R>>>8^D<<24^R>>>7,ue=R<<31^D>>>1^R<<24^D>>>8^R<<25^D>>>7,le=$>>>19^W<<13^$<<3^W>>>29^$>>>6,Oe=$<<13^W>>>19^$>>>29^W<<3^$<<26^W>>>6,Ie=t[A+9&15]+t[A]+(ue>>>
0)+(Oe>>>0);e[A]=e[A+9&15]+e[A]+ae+le+(Ie/2**32|0),t[A]=Ie}let L=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,I=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,N=(v>>>0)+Gm[2*E+1]+t[A]+((g^h&(p^g))>>>0)+(I>>>0),H=w+Gm[2*
E]+e[A]+(m^u&(d^m))+L,G=r>>>28^s<<4^r<<30^s>>>2^r<<25^s>>>7,T=r<<4^s>>>28^r>>>2^s<<30^r>>>7^s<<25,ne=r&o^a&(r^o),ee=s&i^c&(s^i);w=m,v=g,m=d,g=p,d=u,p=h;let q=(f>>>0)+N;u=l+H+(q/2**32|0)|0,h=q|0,l=a,f=
c,a=o,c=i,o=r,i=s;let V=N+(T>>>0)+(ee>>>0);r=H+G+ne+(V/2**32|0)|0,s=V|0}let k=(n[1]>>>0)+(s>>>0);n[0]+=r+(k/2**32|0),n[1]=k,k=(n[3]>>>0)+(i>>>0),n[2]+=o+(k/2**32|0),n[3]=k,k=(n[5]>>>0)+(c>>>0),n[4]+=a+
(k/2**32|0),n[5]=k,k=(n[7]>>>0)+(f>>>0),n[6]+=l+(k/2**32|0),n[7]=k,k=(n[9]>>>0)+(h>>>0),n[8]+=u+(k/2**32|0),n[9]=k,k=(n[11]>>>0)+(p>>>0),n[10]+=d+(k/2**32|0),n[11]=k,k=(n[13]>>>0)+(g>>>0),n[12]+=m+(k/
2**32|0),n[13]=k,k=(n[15]>>>0)+(v>>>0),n[14]+=w+(k/2**32|0),n[15]=k}function Vm(n,e,t){if(t+4<=e)return n[t]<<24|n[t+1]<<16|n[t+2]<<8|n[t+3];let r=0;for(let s=0;s<4&&t+s<=e;s++)r|=(t+s<e?n[t+s]:128)<<
24-8*s;return r}function wk(n,e,t,r,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=Vm(n,e,l+f*8),i[f]=Vm(n,e,l+f*8+4);l+128===a&&(i[15]=e*8),Jm(s,o,i)}let c=new Uint8Array(
r);for(let l=0;l<r;l+=4)zm(c,l,s[l>>>2]);return c}function yk(n,e,t,r){let s=!ch,o=s?gk:new Int32Array(16),i=s?cc:new Uint32Array(16),a=s?lc:new Uint32Array(16);s&&(ch=!0);try{return wk(n,e,t,r,o,i,a)}finally{
Ga(o,i,a),s&&(ch=!1)}}function xk(n,e){let t=n.outputLen;return Ku(n,239,(r,s)=>yk(r,s,e,t))}var uh=class extends Ei{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=8)cc[r]=e.getUint32(t),lc[r]=e.getUint32(t+4);Jm(this.S,cc,lc)}roundClean(){Ga(cc,lc)}destroy(){
this.destroyed=!0,Ga(this.buffer,this.S)}},hh=class extends uh{constructor(){super(64,ih)}};var fc=mk($u(()=>new fh,Wu(1)),oh);var Is=xk($u(()=>new hh,Wu(3)),ih);var hc=Tt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked",
"Later","TimedOut","PassInvalid","NoPreview","Withdrawn"),Ym=wi(8),vk={read(n){let e=hc.read(n);return e==="Later"?{kind:e,value:Ym.read(n)}:e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="Invit\
eBusy"||e==="TimedOut"?{kind:e,value:C.read(n)}:e},write(n,e){hc.write(n,typeof e=="string"?e:e.kind),typeof e!="string"&&(e.kind==="Later"?Ym.write(n,e.value):C.write(n,e.value))}};function wr(n){return typeof n==
"string"?n:n.kind==="Later"&&Jn(n.value)?"Unsettled":n.kind}function dc(n){return ph(n,"WrongTurn")}function ph(n,e){let t=n?.kind==="Refused"&&n.value;return typeof t=="object"&&t.kind===e?t.value:null}
var bk=S({circle:b,name:me,maker:_,expires:C}),kk=he({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:C},TargetBehind:{value:C}}),Sk=he({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{
value:pt},NoRoom:{},Clocks:{value:kk}}),Zm=oe(me,B(vi)),mh=oe(Zm,Zm),gh=he({Committed:{value:Qn},Joined:{},Refused:{value:vk},Handoff:{value:Sk},Pages:{value:b},Offers:{value:M(bk,256)},Homes:{homes:M(
Ae,3),last:b},Attempt:{value:j},Seal:{value:B(Ts)},Among:{index:C,siblings:M(b,11)},Returns:{value:M(oe(b,j),2048)},Own:{value:M(oe(j,b),1024)},Current:{},Overloaded:{},Later:{value:tn},Preview:{value:S(
{header:Qn,texts:mh,members:j,inner:b,extensions:b})},Offsets:{value:M(j,256)}}),zt=yo({group:b,tenure:C,time:C,request:B(b),heads:M(Xr,2048),verdicts:M(gh,258)},"request",b),dh=S({opening:Km,slots:ct,
closing:M(b)}),wh=S({positions:S({start:j,end:j}),subtrees:M(b,106),last:he({Id:{value:b},Header:{value:Qn}}),changes:M(So,9)}),Ek=S({span:dh,skips:ct,purges:M(dh)}),_s=2048,Ro=524288,Qm=S({header:Qn,
peaks:M(b),closing:M(b)}),Ok=S({head:B(S({header:Qn,peaks:M(b),roots:ko})),settings:Ya,membership:M(Cs(Zn),Ro),seal:B(dh),known:B(Qm),page:B(Ek),warrants:M(Ts),below_floor:B(S({commit:Qm,roots:ko}))}),
Ak=he({Roster:{value:M(Cs(Zn),Ro)},Bans:{value:M(Cs(j),Ro)},Invites:{value:M(Cs(Xa),Ro)},Channels:{value:M(Cs(Za),Ro)},Timeouts:{value:M(Cs(C),Ro)}}),Mk=he({Slots:{value:ct},Skip:{value:wh}}),Rk=S({what:Tt(
"Group","DeletedGroup","User","Key"),reason:me}),yh=he({Bytes:{retry_after_s:C},Length:{bytes_max:C},Circles:{most:C},Registrations:{retry_after_s:C}}),Lk=he({Busy:{retry_after_ms:C},Unavailable:{},UnknownGroup:{},
NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:Rk},OverQuota:{value:yh},BadToken:{},Overtaken:{place:j},OlderCopy:{},HistoryLost:{},Unsupported:{},
Later:{value:tn}}),pc=S({server:_,nonce:rt}),Ck=S({tenure:C,time:C,signature:be}),Tk=he({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:pc},CutOff:{},Overloaded:{value:Ck},Congested:{},Later:{value:wi(
64)}}),mc=S({salt:rt,bytes:ct}),uc=ie(zt),gc=he({Chain:{value:Vt},Verdicts:{value:uc},Snapshot:{statement:uc,streams:M(Ok,_s)},Listing:{statement:uc,header:Qn,roots:ko,through:b,rows:Ak},Tail:{statement:uc,
steps:M(Mk,16384),warrants:M(Ts)},Renew:{},Done:{},Problem:{value:Lk},Status:{value:Tk},Offers:{},Attested:{value:ie(pc)},Parcel:{value:mc},Vouch:gi,Branches:{chain:Vt,rivals:M(Vt,4)},Vault:{value:nc},
Lag:{lag_s:B(C),witness:B(_),is_signed_ahead:pe},Markers:{value:tc},Later:{value:tn},PushKey:{value:ct},Card:{value:ie(Mo)}}),eg=S({header:Qn,peaks:M(b),start:j,before:M(b),ids:M(b,4096),closing:M(b)});var wc=S({user:_,home:_,group:b,known:C,tenure:C,last:B(b),hints:M(Ae),certificate:B(nn)}),yc=S({user:_,home:_,handle:me,certificate:B(nn),place:j}),Ik=he({Named:{},Rescue:{},Newest:{value:B(Ae)},Kept:{
rival_loss:C},RescueAhead:{}}),bc=S({group:b,tenure:C,record:B(b),nonce:rt,entries:M(It),home:B(Ae),proof:B(nh),sealed:B(S({from:_,parcel:mc})),extensions:mr}),_k=he({From:{start:j,count:C},Before:{end:j,
count:C},MessagesFrom:{start:j,end:j,count:C},MessagesBefore:{start:j,end:j,count:C}}),xh=S({stream:b,known:B(j),window:_k}),xc=Tt("Full","Messages","Heads"),Bk=Tt("Roster","Bans","Invites","Channels",
"Timeouts"),Pk=he({Open:{joins:M(It),wants:M(xh),tail:B(xc),home:B(Ae),channels:M(oe(b,xc)),proof:B(nh)},Read:{value:xh},List:{stream:b,map:Bk,from:b,rows:C},HandOff:{order:ie(Oo),target:Ae,attempt:B(
j)},Heads:{},Offers:{after:b},Homes:{},Seal:{stream:b,tenure:C,shown:B(ie(zt))},Own:{stream:b,from:j},Members:{want:xh,users:M(_)},Check:{held:b,channels:M(b)},Later:{value:tn},Preview:{value:jm},Withdraw:{
value:M(It)}}),Bs=S({group:b,tenure:C,record:B(b),user:_,via:B(_),nonce:rt,expires:C,operation:Pk,certificate:B(nn),extensions:mr}),Nk=he({Submit:{value:bc},Ask:{ask:ie(Bs),secret:rt}}),vc=S({server:_,
group:b,chain:Vt}),Hk=S({heads:M(Xr),homes:M(Ae),statements:M(ie(zt))}),vh=S({server:_,group:b,records:M(St),attempt:j,terms:B(Hk)}),bh=S({server:_,group:b,tenure:C,parcel:B(mc),member:B(_)}),tg=S({certificate:nn,
signature:be}),Uk=S({ask:Bs,heads:ie(zt),streams:M(b),offers:B(b)}),kh=S({user:_,home:_,endpoint:me,watches:M(Uk),certificate:B(nn)}),ng=he({Chain:{group:b,known:C,last:B(b)},Lookup:{value:ie(wc)},Submit:{
value:bc},Ask:{value:ie(Bs)},Register:{value:ie(yc)},Found:{value:ie(Eo)},Witness:{group:b,chain:Vt,statement:B(ie(zt))},ViaHome:{lookup:ie(wc),request:Nk,time_left_ms:C,chain:B(Vt)},Attest:{value:rt},
Reached:{value:ie(pc)},Endorse:{value:ie(vc)},Mandate:{value:ie(vh)},Deliver:{value:ie(bh)},Tell:gi,Vouch:gi,Compare:{group:b,chain:B(Vt)},Reopen:{chain:Vt,order:ie(bi),cosignature:B(tg),choice:Ik,risks_fork:pe,
clock:C},Amend:{value:ie(gr)},Deposit:{value:ie(rc)},Recall:{value:ie(oc)},Unregister:{value:ie(ic)},Appoint:{amendment:ie(gr),hint:Ae},Lag:{word:ie(vc),cosignature:B(tg),clock:C},RegisterWithToken:{registration:ie(
yc),token:me},Relist:{value:ie(sc)},DismissRiskingFork:{value:ie(gr)},PushKey:{},WakeUp:{value:ie(kh)},Card:{}});var Ps=ie(zt),Sh=S({salt:rt,signatures:M(be)}),Jr=he({Fork:{group:b,records:M(St),first:Ps,second:Ps},BeyondSeal:{group:b,records:M(St),statement:Ps,seal:It},Branches:{group:b,records:M(St),first:St,second:St},
OtherPast:{group:b,records:M(St),first:Ps,second:Ps,past:eg},Rollback:{group:b,records:M(St),first:Ps,second:Ps,ask:Bs,precedents:Sh}});var kc=1,Sc=16,rg=S({witness:_,time:C,root:b}),Dk=S({witness:_,time:C,record:b,path:M(b,24),signature:be}),sg=S({witnesses:M(_,Sc),held:B(oe(C,j))}),og=S({vouches:M(Dk,Sc),chain:B(Vt)});var yr=globalThis.process?.getBuiltinModule?.("node:crypto");var Oi=new mi;function z(n,e){return t=>(Oi.clear(),Oi.number(1,n),e.write(Oi,t),yr?.hash?.("sha256",Oi.finish())??We(fc(Oi.finish())))}var Ai=oe(b,b),x={entry:z(1,Ms(S({group:b,stream:b}),rh)),signedEntry:z(
2,oe(b,be)),salt:z(3,rt),author:z(4,Ai),commit:z(5,Qn),treeNode:z(6,Ai),treeRoot:z(7,Ai),mapPath:z(8,_),mapLeaf:n=>z(9,oe(_,n)),mapBranch:z(10,Ai),settings:z(11,Ya),state:$k,circle:z(13,b),channel:z(13,
oe(b,b)),offers:z(13,M(S({circle:b,maker:b,expires:C}))),admission:z(14,S({group:b,stream:b,user:_})),pass:z(110,S({group:b,stream:b,user:_,until:C})),preview:z(111,mh),record:z(15,St),charter:z(16,Eo),
founding:z(17,oe(ie(Eo),_)),order:z(18,Oo),succession:z(19,Qa),release:z(20,ie(Qa)),ownerChange:z(21,Ao),card:z(22,Mo),statement:Wk,flatStatement:z(23,zt),ask:z(24,Bs),submit:z(25,bc),parcelKey:z(31,S(
{use:me,shared:b,receiver:_,salt:rt})),lookup:z(26,wc),registration:z(27,yc),link:z(28,ct),witness:z(30,ie(Ao)),nonce:z(32,rt),pages:z(33,M(B(S({start:j,count:j,withheld:M(oe(j,j)),skipped:M(oe(j,j))})))),
endorsement:z(35,vc),mandate:z(36,vh),delivery:z(37,bh),head:z(80,Xr),heads:z(81,yo({group:b,tenure:C,time:C,request:B(b),root:b,verdicts:M(gh)},"request",b)),text:z(82,oe(rt,me)),heldHeads:z(84,M(b)),
precedents:z(85,Sh),appointment:z(90,oe(_,_)),certificate:z(91,S({user:_,number:C,key:_})),recoverySeed:z(92,rt),signingSeed:z(93,oe(rt,C)),sealingKey:z(94,b),deposit:z(95,rc),recall:z(96,oc),relisting:z(
98,sc),vaultList:z(99,Hm),residence:z(100,S({user:_,serial:j,home:B(Ae)})),binding:z(101,ki),homeProof:z(102,oe(B(Ae),b)),namerSeed:z(103,rt),boundSeed:z(93,oe(oe(rt,C),pe)),unregistration:z(97,ic),wakeUp:z(
130,kh),crowd:z(120,S({salt:Xn(8),group:B(b),is_joining:pe})),vouch:z(50,rg),vouchLeaf:z(51,b),vouchNode:z(52,Ai),lossOrder:z(60,bi),loss:z(61,Qu),amendment:z(62,gr),consent:z(63,ie(gr)),entrustment:z(
65,Oo),amendmentWitness:z(64,oe(ie(gr),B(be)))},Fk=z(12,yi),ig=Ms(yi,S({channels:b,citation:j})),jk=z(12,ig),qk=z(12,Ms(ig,S({timeouts:b}))),ag=S({inner:b,members:j,extensions:b}),Kk=z(12,ag),Eh=z(12,
Ms(ag,S({preview:b})));function $k(n){let e=n.channels===ce&&n.citation===0n,t=(n.timeouts!==ce?qk:e?Fk:jk)(n);return n.preview!==ce?Eh({...n,inner:t}):n.extensions===ce?t:Kk({...n,inner:t})}function Oh(n){
let e=[n.map(x.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((r,s,o)=>s%2?[]:[x.treeNode([r,o[s+1]??ce])]);return e}function Wk(n){let{heads:e,verdicts:t}=n,[r,s]=[e[0],t.at(-1)];if(e.length>
1)return x.heads({...n,root:Oh(e).at(-1)?.[0]??ce});if(!r||s?.kind!=="Among")return x.flatStatement(n);let o=(i,a,c)=>x.treeNode(s.index>>>c&1?[a,i]:[i,a]);return x.heads({...n,root:s.siblings.reduce(
o,x.head(r)),verdicts:t.slice(0,-1)})}function Oc(n,e,t=()=>{}){if(!Array.isArray(n))throw new TypeError(`"${e}" expected array, got type=${typeof n}`);for(let r=0;r<n.length;r++)t(n[r],`${e}[${r}]`);return n}var wt=(n,e,t)=>wn(n,e,t),Lo=pr;function Yr(n,e="object"){if(n===null||typeof n!="object"||Array.isArray(n)||ArrayBuffer.isView(n)||Object.prototype.toString.call(n)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof n}`);return n}var cg=(n,e)=>Object.prototype.hasOwnProperty.call(n,e);function Ke(n,e){let t=n;if(cg(t,e))return n[e];if(e in t){for(let r=Object.
getPrototypeOf(t);r!==null;r=Object.getPrototypeOf(r))if(cg(r,e)){if(r===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Ns(n,e){if(typeof n!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof n}`);return n}var fg=We,Ah=(...n)=>Mt(...n),ug=n=>He(n),Mi=$a,Ri=n=>go(n),Ec=BigInt(0),lg=BigInt(1),Gk=n=>n?`"${n}" `:
"";function bn(n,e=""){if(typeof n!="boolean")throw new TypeError(Gk(e)+"expected boolean, got type="+typeof n);return n}function Vk(n){if(typeof n=="bigint"){if(!Zr(n))throw new RangeError("positive \
bigint expected, got "+n)}else Lo(n);return n}function Li(n,e=""){if(typeof n!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof n)}if(!Number.isSafeInteger(n)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+n)}}function hg(n){if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);return n===""?Ec:BigInt("0x"+n)}function Ac(n){return hg(We(n))}function Hn(n){return hg(We(Un(wn(n)).reverse()))}
function Mh(n,e){if(pr(e),e===0)throw new Error("zero output length is invalid");n=Vk(n);let t=e*2,r=n.toString(16);if(r.length>t)throw new RangeError("number is too large");return He(r.padStart(t,"0"))}
function Qr(n,e){return Mh(n,e).reverse()}function Un(n){return Uint8Array.from(wt(n))}function Zr(n){return typeof n=="bigint"&&Ec<=n}function Rh(n,e,t){return Zr(n)&&Zr(e)&&Zr(t)&&e<=n&&n<t}function Hs(n,e,t,r){if(!Rh(e,t,r))throw new RangeError("expected valid "+n+": "+t+" <= n < "+r+
", got "+e)}function Lh(n){if(n<Ec)throw new Error("expected non-negative bigint, got "+n);return n===Ec?0:n.toString(2).length}var dg=n=>(Lo(n,"n"),(lg<<BigInt(n))-lg);function kn(n,e={},t={},r="object"){Yr(n,r),Yr(e,"fields"),Yr(t,"optFields");function s(i,a,c){let l=r==="object"?`param "${String(i)}"`:`"${r}.${String(i)}"`,f;if(!c&&a==="function")f=n[i];else try{f=
Ke(n,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var Rt=BigInt(0),st=BigInt(1),Us=BigInt(2),gg=BigInt(3),Ch=BigInt(4),wg=BigInt(5),zk=BigInt(7),yg=BigInt(8),Xk=BigInt(9),Jk=BigInt(15),xg=BigInt(16),Yk=BigInt("0x10000000000000000");function Xe(n,e){if(e<=
Rt)throw new Error("mod: expected positive modulus, got "+e);let t=n%e;return t>=Rt?t:e+t}function Zk(n,e,t){if(t<=st)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<Rt)throw new Error("invalid exponent, negatives unsupported");if(e===Rt)return st;if(e===st)return n;let r=n%t;if(r<Rt&&(r+=t),e<Yk){let a=st;for(;e>
Rt;)e&st&&(a=a*r%t),r=r*r%t,e>>=st;return a}let s=[];for(;e>Rt;)s.push(Number(e&Jk)),e>>=Ch;let o=new Array(16);o[0]=st,o[1]=r;for(let a=2;a<16;a++)o[a]=o[a-1]*r%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Sn(n,e,t){if(t<=st)throw new Error("pow2: expected modulus > 1, got "+t);if(e<Rt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let r=n;for(;e-- >Rt;)r*=r,r%=t;return r}function pg(n,e){if(n===Rt)throw new Error("invert: expected non-zero number");if(e<=st)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Xe(n,e),r=e,s=Rt,o=st;for(;t!==Rt;){let a=r/t,c=r-t*a,l=s-o*a;r=t,t=c,s=o,o=l}if(r!==st)throw new Error("invert: does not exist");return Xe(s,e)}function Th(n,e,t){let r=n;if(!r.eql(r.sqr(e),t))throw new Error("Cannot find square root")}function Ih(n,e){if((n&st)===Rt)throw new Error(e+": expected odd modulus, got "+n)}function vg(n,e){let t=n,
r=(t.ORDER+st)/Ch,s=t.pow(e,r);return Th(t,s,e),s}function Qk(n,e){let t=n,r=(t.ORDER-wg)/yg,s=t.mul(e,Us),o=t.pow(s,r),i=t.mul(e,o),a=t.mul(t.mul(i,Us),o),c=t.mul(i,t.sub(a,t.ONE));return Th(t,c,e),c}
function e1(n){let e=Lc(n),t=bg(n),r=t(e,e.neg(e.ONE)),s=t(e,r),o=t(e,e.neg(r)),i=(n+zk)/xg;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,r),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return Th(l,w,c),w})}function bg(n){if(n<gg)throw new Error("sqrt is not defined for small field");Ih(n,"tonelliShanks");let e=n-
st,t=0;for(;e%Us===Rt;)e/=Us,t++;let r=Us,s=Lc(n);for(;Ci(s,r)===1;)if(r++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return vg;let o=s.pow(r,e),i=(e+st)/Us;return function(c,l){
let f=c;if(f.is0(l))return l;if(Ci(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=st<<BigInt(u-m-1),v=f.pow(h,w);u=m,h=f.sqr(v),d=
f.mul(d,h),p=f.mul(p,v)}return p}}function t1(n){return Ih(n,"Fp.sqrt"),n%Ch===gg?vg:n%yg===wg?Qk:n%xg===Xk?e1(n):bg(n)}var kg=(n,e)=>(Xe(n,e)&st)===st,n1=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Co(n){if(Yr(n,"field"),typeof n.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof n.
ORDER);Li(n.BYTES,"BYTES"),Li(n.BITS,"BITS");for(let e of n1)Ns(n[e],"field."+e);if(n.BYTES<1||n.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(n.ORDER<=st)throw new Error("invali\
d field: expected ORDER > 1, got "+n.ORDER);return n}function Rc(n,e,t=!1){Co(n),Oc(e,"nums"),bn(t,"passZero");let r=n,s=new Array(e.length).fill(t?r.ZERO:void 0),o=e.reduce((a,c,l)=>r.is0(c)?a:(s[l]=a,r.mul(a,c)),r.ONE),i=r.inv(o);return e.reduceRight(
(a,c,l)=>r.is0(c)?a:(s[l]=r.mul(a,s[l]),r.mul(a,c)),i),s}function Ci(n,e){Co(n);let t=n;Ih(t.ORDER,"FpLegendre");let r=(t.ORDER-st)/Us,s=t.pow(e,r),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function r1(n,e){if(e!==void 0&&Lo(e),n<=Rt)throw new Error("invalid n length: expected positive n, got "+n);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Lh(n);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let r=e!==void 0?e:t,s=Math.ceil(r/8);return{nBitLength:r,nByteLength:s}}var mg=new WeakMap,
Mc=class{ORDER;BITS;BYTES;isLE;ZERO=Rt;ONE=st;_lengths;_mod;constructor(e,t={}){if(e<=st)throw new Error("invalid field: expected ORDER > 1, got "+e);let r;this.isLE=!1,kn(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Ke(t,"BITS"),o=Ke(t,"sqrt"),i=Ke(t,"isLE"),a=Ke(t,"allowedLengths"),c=Ke(t,"modFromBytes");typeof s=="number"&&(r=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=r1(e,r);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Xe(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return Rt<=e&&e<this.ORDER}is0(e){return e===Rt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&st)===st}neg(e){return Xe(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Xe(e*e,this.ORDER)}add(e,t){return Xe(e+t,this.ORDER)}sub(e,t){return Xe(e-t,this.ORDER)}mul(e,t){return Xe(e*t,this.
ORDER)}pow(e,t){return Zk(e,t,this.ORDER)}div(e,t){return Xe(e*pg(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return pg(e,this.ORDER)}sqrt(e){
let t=mg.get(this);return t||mg.set(this,t=t1(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Qr(e,this.BYTES):Mh(e,this.BYTES)}fromBytes(e,t=!1){wt(e),bn(t,"skipValidation");let{_lengths:r,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(r){if(e.length<1||!r.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Hn(e):Ac(e);if(a&&(c=Xe(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Rc(this,e,!0)}cmov(e,t,r){return bn(r,"condition"),r?t:e}};function Lc(n,e={}){return Object.freeze(Mc.prototype),new Mc(n,e)}var Ph=BigInt(0),Ti=BigInt(1),s1=BigInt(4),_h=16,Sg=128,o1=5,Eg=2**31;function Ii(n){let e=n;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof n);Ns(e.fromAffine,
"Point.fromAffine"),Ns(e.fromBytes,"Point.fromBytes"),Ns(e.fromHex,"Point.fromHex"),Yr(e.BASE,"Point.BASE"),Yr(e.ZERO,"Point.ZERO"),Co(e.Fp),Co(e.Fn)}function Ag(n,e){Ii(n),Mg(e,n);let t=Rc(n.Fp,e.map(
r=>r.Z));return e.map((r,s)=>n.fromAffine(r.toAffine(t[s])))}function i1(n,e,t=1){if(Lo(n,"windowSize"),n<t||n>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+n)}function a1(n,e){
let t=n*(4*e+128);if(t>Eg)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Eg/2**20+" MiB")}function c1(n,e){if(n!==void 0){Ns(n,"randomBytes");try{let t=n(
e);if(!Mi(t)||t.length!==e)return}catch{return}return n}}function Mg(n,e){Oc(n,"points"),n.forEach((t,r)=>{if(!(t instanceof e))throw new Error("invalid point at index "+r)})}function l1(n,e,t){if(!Array.
isArray(n))throw new Error("array of scalars expected");n.forEach((r,s)=>{if(!(t===void 0?e.isValid(r):Zr(r)&&r<t))throw new Error("invalid scalar at index "+s)})}var Rg=new WeakMap;function Bh(n){return Rg.
get(n)||1}function f1(n,e){let t=n.double(),r=[n];for(let s=1;s<e;s++)r.push(r[s-1].add(t));return r}function u1(n,e){let t=2**e,r=t/2,s=BigInt(t-1),o=[];for(;n>Ph;){let i=0;n&Ti&&(i=Number(n&s),i>=r&&
(i-=t),n-=BigInt(i)),o.push(i),n>>=Ti}return o}function h1(n,e,t){let r=2**e,s=r/2,o=BigInt(r-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(n&o);n>>=i,l>s&&(l-=r,n+=Ti),a.push(l)}if(n!==Ph)throw new Error(
"invalid wnaf");return a}function d1(n,e,t){let r=0;for(let o of t)r=Math.max(r,o.length);let s=n;for(let o=r-1;o>=0;o--){o!==r-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Cc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Ii(e),this.randomBytes=c1(t,_h),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,r){let s=Math.ceil(r/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:r,windows:s,comp:i}}wnafCachedCT(e,t){let{W:r,windows:s,comp:o}=e,i=2**(r-1),a=h1(t,r,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,r,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
r);return i||(i=this.buildWnafTable(t,e,r),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Rh(t,Ti,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,r,s){let o=Bh(e);return o===
1?this.fixedWindowCT(e,t,r):this.wnafCachedCT(this.getWnafPrecomputes(o,e,r,s),t)}mulCT(e,t,r){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,r)}mulCTBlinded(e,t,r){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Sg,o=this.randomBytes(_h);if(!Mi(o)||o.length!==_h)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ac(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,r)}fixedWindowCT(e,t,r){let s=o1,o=1<<s,i=dg(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(r/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Ti?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,r,s){return this.shouldBlind(e,r)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,r){if(this.assertPoint(e),!Zr(t))throw new Error("invalid scalar");
let s=Bh(e);if(s===1||t>=this.Point.Fn.ORDER)return p1(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,r);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),i1(t,
this.bits);let r=Math.ceil((this.bits+Sg)/t)+1;a1(r*2**(t-1),this.Point.Fp.BYTES),Rg.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Bh(e)!==1}};function p1(n,e,t,r=!1){if(Ii(n),Mg(e,n),
bn(r,"allowOversized"),l1(t,n.Fn,r?n.Fn.ORDER**s1:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>f1(i,4)),o=t.map(i=>u1(i,4));return d1(
n.ZERO,s,o)}function Og(n,e,t){if(e){if(e.ORDER!==n)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Co(e),e}else return Lc(n,{isLE:t})}function Lg(n,e,t={},r){if(n!=="weierstrass"&&n!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(r===void 0&&(r=n==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${n} CURVE object`);kn(t);let s=n==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=Ke(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(Zr(l)&&l!==Ph))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Og(o.p,Ke(t,"Fp"),r),a=Og(o.n,Ke(t,"Fn"),r);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Tc(n,e){return function(r){let s=n(r);return{secretKey:s,publicKey:e(s)}}}var Ic=BigInt(0),_i=BigInt(1),_c=BigInt(2),m1=BigInt(4),Cg=BigInt(8);function g1(n,e,t,r){let s=n.sqr(t),o=n.sqr(r),i=n.add(n.mul(e.a,s),o),a=n.add(n.ONE,n.mul(e.d,n.mul(s,o)));return n.eql(i,a)}function Tg(n,e={}){
kn(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,r=Lg("edwards",n,t,Ke(t,"FpFnLE")),{Fp:s,Fn:o}=r,i=r.CURVE,{h:a}=i;if(Ci(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Ci(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");kn(t,{},{uvRatio:"function",randomBytes:"function"});let c=Ke(t,"r\
andomBytes")??Ri,l=Ke(t,"uvRatio"),f=_c<<BigInt(s.BYTES*8)-_i;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>_i)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,E)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,E))}}catch{
return{isValid:!1,value:Ic}}}:l;if(!g1(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,E,A=!1){
let L=A?_i:Ic;return Hs("coordinate "+k,E,L,s.ORDER),E}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(E,A,L,I){this.X=p("x",E),this.Y=p("y",A),this.Z=p("z",L,!0),this.T=p("t",I),Object.freeze(this)}static CURVE(){return i}static fromAffine(E){
if(E instanceof g)throw new Error("extended point not allowed");let{x:A,y:L}=E||{};return p("x",A),p("y",L),new g(A,L,s.ONE,s.mul(A,L))}static fromBytes(E,A=!1){let L=s.BYTES,{a:I,d:N}=i;E=Un(wt(E,L,"\
point")),bn(A,"zip215");let H=Un(E),G=E[L-1];H[L-1]=G&-129;let T=Hn(H),ne=A?f:s.ORDER;Hs("point.y",T,Ic,ne);let ee=s.sqr(T),q=s.sub(ee,s.ONE),V=s.sub(s.mulN(N,ee),I),{isValid:R,value:D}=h(q,V);if(!R)throw new RangeError(
"bad point: invalid y coordinate");let $=u(D),W=(G&128)!==0;if(!A&&s.is0(D)&&W)throw new RangeError("bad point: x=0 and x_0=1");return W!==$&&(D=s.neg(D)),g.fromAffine({x:D,y:A?s.create(T):T})}static fromHex(E,A=!1){
return g.fromBytes(ug(E),A)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(E=6,A=!0){return bn(A,"isLazy"),v.setWindowSize(this,E),A||this.multiply(_c),this}assertValidity(){
let E=this,{a:A,d:L}=i;if(E.is0())throw new RangeError("bad point: ZERO");let{X:I,Y:N,Z:H,T:G}=E,T=s.sqr(I),ne=s.sqr(N),ee=s.sqr(H),q=s.sqr(ee),V=s.mul(T,A),R=s.mul(s.add(V,ne),ee),D=s.add(q,s.mul(L,s.
mul(T,ne)));if(!s.eql(R,D))throw new RangeError("bad point: equation left != right (1)");let $=s.mul(I,N),W=s.mul(H,G);if(!s.eql($,W))throw new RangeError("bad point: equation left != right (2)")}equals(E){
m(E);let{X:A,Y:L,Z:I}=this,{X:N,Y:H,Z:G}=E,T=s.mul(A,G),ne=s.mul(N,I),ee=s.mul(L,G),q=s.mul(H,I);return s.eql(T,ne)&&s.eql(ee,q)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:E,Y:A,Z:L}=this,I=s.sqr(E),N=s.sqr(A),H=s.mul(s.sqr(L),_c),G=d(I),T=s.addN(E,A),ne=s.sub(s.subN(s.sqr(T),I),N),ee=s.addN(G,N),q=s.subN(ee,H),V=s.subN(G,N),R=s.mul(
ne,q),D=s.mul(ee,V),$=s.mul(ne,V),W=s.mul(q,ee);return new g(R,D,W,$)}add(E){m(E);let{d:A}=i,{X:L,Y:I,Z:N,T:H}=this,{X:G,Y:T,Z:ne,T:ee}=E,q=s.mul(L,G),V=s.mul(I,T),R=s.mul(s.mulN(H,A),ee),D=s.mul(N,ne),
$=s.sub(s.subN(s.mulN(s.addN(L,I),s.addN(G,T)),q),V),W=s.subN(D,R),ae=s.addN(D,R),ue=s.sub(V,d(q)),le=s.mul($,W),Oe=s.mul(ae,ue),Ie=s.mul($,ue),at=s.mul(W,ae);return new g(le,Oe,at,Ie)}subtract(E){return m(
E),this.add(E.negate())}multiply(E){if(!o.isValidNot0(E))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:A,f:L}=v.mulSecret(this,E,a,w);return w([A,L])[0]}multiplyUnsafe(E){if(!o.
isValid(E))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return E===Ic?g.ZERO:this.is0()||E===_i?this:v.mulUnsafe(this,E,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return v.mulUnsafe(this,i.n).is0()}toAffine(E){let A=this,L=E;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:I,Y:N,Z:H}=A,G=A.is0();L==null&&
(L=G?s.create(Cg):s.inv(H));let T=s.mul(I,L),ne=s.mul(N,L),ee=s.mul(H,L);if(G)return{x:s.ZERO,y:s.ONE};if(!s.eql(ee,s.ONE))throw new Error("invZ was invalid");return{x:T,y:ne}}clearCofactor(){return a===
_i?this:a===_c?this.double():a===m1?this.double().double():a===Cg?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:E,y:A}=this.toAffine(),L=s.toBytes(A);return L[L.length-1]|=u(E)?
128:0,L}toHex(){return fg(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>Ag(g,k),v=new Cc(g,c);return v.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function Ig(n,e,t={}){if(Ii(n),typeof e!="function")throw new Error('"hash" function param is required');let r=e,s=t;kn(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Ke(s,"prehash"),{BASE:i,Fp:a,Fn:c}=n;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=r.outputLen,f=2*a.BYTES;if(l!==void 0&&(Li(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=Ke(s,"randomBytes")??Ri,h=Ke(s,"toMontgomery"),
d=Ke(s,"toMontgomerySecret"),p=Ke(s,"adjustScalarBytes"),m=p===void 0?R=>R:p,g=Ke(s,"domain"),w=g===void 0?(R,D,$)=>{if(bn($,"phflag"),D.length||$)throw new Error("Contexts/pre-hash are not supported");
return R}:g;function v(R){return c.create(Hn(R))}function k(R){let D=T.secretKey;wt(R,T.secretKey,"secretKey");let $=wt(r(R),2*D,"hashedSecretKey"),W=m($.slice(0,D)),ae=$.slice(D,2*D),ue=v(W);return{head:W,
prefix:ae,scalar:ue}}function E(R){let{head:D,prefix:$,scalar:W}=k(R),ae=i.multiply(W),ue=ae.toBytes();return{head:D,prefix:$,scalar:W,point:ae,pointBytes:ue}}function A(R){return E(R).pointBytes}function L(R=Uint8Array.
of(),...D){let $=Ah(...D);return v(r(w($,wt(R,void 0,"context"),!!o)))}function I(R,D,$={}){kn($,{},{},"options"),R=Un(wt(R,void 0,"message"));let W=Ke($,"context");W!==void 0&&(W=Un(wt(W,void 0,"cont\
ext"))),o&&(R=o(R));let{prefix:ae,scalar:ue,pointBytes:le}=E(D),Oe=L(W,ae,R),Ie=i.multiply(Oe).toBytes(),at=L(W,Ie,le,R),qe=c.create(Oe+at*ue);if(!c.isValid(qe))throw new Error("sign failed: invalid s");
let Qe=Ah(Ie,c.toBytes(qe));return wt(Qe,T.signature,"result")}let N={zip215:Ke(s,"zip215")};function H(R,D,$,W=N){kn(W);let ae=Ke(W,"context"),ue=Ke(W,"zip215"),le=ue===void 0?!!N.zip215:ue,Oe=T.signature;
R=Un(wt(R,Oe,"signature")),D=wt(D,void 0,"message"),$=Un(wt($,T.publicKey,"publicKey")),le!==void 0&&bn(le,"zip215"),w(Uint8Array.of(),ae===void 0?Uint8Array.of():wt(ae,void 0,"context"),!!o),o&&(D=o(
D));let Ie=Oe/2,at=R.subarray(0,Ie),qe=Hn(R.subarray(Ie,Oe)),Qe,$e,lt;try{Qe=n.fromBytes($,le),$e=n.fromBytes(at,le),lt=i.multiplyUnsafe(qe)}catch{return!1}if(!le&&Qe.isSmallOrder())return!1;let Ft=L(
ae,at,$,D);return $e.add(Qe.multiplyUnsafe(Ft)).subtract(lt).clearCofactor().is0()}let G=a.BYTES,T={secretKey:G,publicKey:G,signature:2*G,seed:G};function ne(R){return R=R===void 0?u(T.seed):R,wt(R,T.
seed,"seed")}function ee(R){return Mi(R)&&R.length===T.secretKey}function q(R,D){D!==void 0&&bn(D,"zip215");try{return!!n.fromBytes(R,D===void 0?N.zip215:D)}catch{return!1}}let V={getExtendedPublicKey:E,
randomSecretKey:ne,isValidSecretKey:ee,isValidPublicKey:q,toMontgomery(R){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(n.fromBytes(R))},toMontgomerySecret(R){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(R)}};return Object.freeze(T),Object.freeze(V),Object.freeze({keygen:Tc(ne,A),getPublicKey:A,sign:I,verify:H,
utils:V,Point:n,lengths:T})}var Ds=BigInt(0),En=BigInt(1),Bc=BigInt(2);function _g(n,e){return n+e-(e>>En<<En)}function w1(n){let e=BigInt(6)*n;return(t,r,s)=>{let o=r+s,a=((e+s-r)*t+r)%n;return{x_2:a,x_3:o-a}}}function y1(n){kn(n,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=n;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Ke(e,"randomBytes"),scalarMultBase:Ke(e,"scalarMultBase")})}function Bg(n){let e=y1(n),{P:t,type:r,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=r==="x25519";if(!c&&r!=="x448")throw new Error("invalid type");let l=i===void 0?Ri:i,f=c?255:448,u=w1(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?Bc**
BigInt(254):Bc**BigInt(447),g=c?BigInt(8)*(Bc**BigInt(251)-En):BigInt(4)*(Bc**BigInt(445)-En),w=m+g+En,v=R=>Xe(R,t),k=E(d);function E(R){return Qr(v(R),h)}function A(R){let D=Un(wt(R,h,"uCoordinate"));
return c&&(D[31]&=127),v(Hn(D))}function L(R){return Hn(s(Un(wt(R,h,"scalar"))))}let I=new Set(c?[Ds,En,t-En,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Ds,En,t-En]);function N(R,D){let $=A(D);if(I.has($))throw new Error("invalid private or public key received");let W=ne(
$,L(R));if(W===Ds)throw new Error("invalid private or public key received");return E(W)}function H(R){if(a===void 0)return N(R,k);let D=L(R);Hs("scalar",D,m,w);let $=v(a(D));if($===Ds)throw new Error(
"invalid private or public key received");return E($)}let G=H,T=N;function ne(R,D){Hs("u",R,Ds,t),Hs("scalar",D,m,w);let $=D,W=t+R,ae=En,ue=Ds,le=R,Oe=En,Ie=$^$>>En;for(let Qe=BigInt(f-1);Qe>=Ds;Qe--){
let $e=_g(t,Ie>>Qe);({x_2:ae,x_3:le}=u($e,ae,le)),{x_2:ue,x_3:Oe}=u($e,ue,Oe);let lt=ae+ue,Ft=v(lt*lt),kt=ae-ue,Gr=v(kt*kt),Os=Ft-Gr,lo=le+Oe,fo=le-Oe,uo=v(fo*lt),ho=v(lo*kt),po=uo+ho,mo=uo-ho;le=v(po*
po),Oe=v(W*v(mo*mo)),ae=v(Ft*Gr),ue=v(Os*(Ft+v(p*Os)))}let at=_g(t,$);({x_2:ae,x_3:le}=u(at,ae,le)),{x_2:ue,x_3:Oe}=u(at,ue,Oe);let qe=o(ue);return v(ae*qe)}let ee={secretKey:h,publicKey:h,seed:h},q=R=>(R=
R===void 0?l(h):R,wt(R,ee.seed,"seed"),R),V={randomSecretKey:q};return Object.freeze(ee),Object.freeze(V),Object.freeze({keygen:Tc(q,G),getSharedSecret:T,getPublicKey:G,scalarMult:N,scalarMultBase:H,utils:V,
GuBytes:k.slice(),lengths:ee})}var Pg=BigInt(0),Nh=BigInt(1),Ng=BigInt(2),x1=BigInt(3),v1=BigInt(5),b1=BigInt(8),Pc=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),k1={p:Pc,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:b1,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Dg(n){let e=BigInt(
10),t=BigInt(20),r=BigInt(40),s=BigInt(80),o=Pc,a=n*n%o*n%o,c=Sn(a,Ng,o)*a%o,l=Sn(c,Nh,o)*n%o,f=Sn(l,v1,o)*l%o,u=Sn(f,e,o)*f%o,h=Sn(u,t,o)*u%o,d=Sn(h,r,o)*h%o,p=Sn(d,s,o)*d%o,m=Sn(p,s,o)*d%o,g=Sn(m,e,
o)*f%o;return{pow_p_5_8:Sn(g,Ng,o)*n%o,b2:a}}function Hh(n){return n[0]&=248,n[31]&=127,n[31]|=64,n}var Hg=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function S1(n,e){
let t=Pc,r=Xe(e*e*e,t),s=Xe(r*r*e,t),o=Dg(n*s).pow_p_5_8,i=Xe(n*r*o,t),a=Xe(e*i*i,t),c=i,l=Xe(i*Hg,t),f=a===n,u=a===Xe(-n,t),h=a===Xe(-n*Hg,t);return f&&(i=c),(u||h)&&(i=l),kg(i,t)&&(i=Xe(-i,t)),{isValid:f||
u,value:i}}var Bi=Tg(k1,{uvRatio:S1}),Ug=Bi.Fp;function E1(n){let{y:e}=n;return Ug.toBytes(Ug.div(Nh+e,Nh-e))}function O1(n){let e=Bi.Fp.BYTES;return wn(n,e),Hh(Is(n.subarray(0,e))).slice(0,e)}function A1(n){return Ig(Bi,Is,Object.assign({adjustScalarBytes:Hh,toMontgomery:E1,toMontgomerySecret:O1,zip215:!0},n))}var xr=A1({});var Fg=(()=>{let n=Pc,e=t=>{let{pow_p_5_8:r,b2:s}=Dg(t);return Xe(Sn(r,x1,n)*s,n)};return Bg({P:n,type:"x25519",powPminus2:e,adjustScalarBytes:Hh,scalarMultBase:t=>{let r=Xe(t,Bi.Fn.ORDER);if(r===Pg)return Pg;
let s=Bi.BASE.multiply(r);return Xe((s.Z+s.Y)*e(Xe(s.Z-s.Y,n)),n)}})})();var jg=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var es=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};var{Point:qg}=xr,{BASE:Nc,Fn:Uh}=qg,M1=`ec${"ff".repeat(30)}7f`,To=n=>Uh.create(Hn(n));function Dh(n){return Nc.multiply(To(He(n))).add(qg.fromHex(M1)).toHex()}function Kg(n,e,t){let r=To(He(n));for(let s=Nc.
multiply(r);;s=s.add(Nc),r+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=We(Qr(Uh.create(r+To(He(x.binding(o)))),32));if(Dh(i)[61]==="0")return{binding:o,scalar:i}}}function $g(n,e,t){for(let r=0;;r++){
let s=Is(Mt(n,Qr(r,4))).subarray(0,32),o=To(Is(Mt(s,t))),i=Nc.multiply(o).toBytes(),a=To(Is(Mt(i,He(e),t)));if(a%2n===0n)return Mt(i,Qr(Uh.create(o+a*To(n)),32))}}var R1=zn("guildhall\0"),vr="bound:",L1=He("302e020100300506032b657004220420");function Wg(n){return`${n.slice(0,62)}${Number.parseInt(n.slice(62),16)&127}`.toLowerCase()}var C1=new Set([...jg,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map(Wg));function Gg(n){return C1.has(Wg(n))}function jh(n){return Mt(R1,He(n))}function jt(n){return We(go(n))}var et=class{#e;#t;#n;public;constructor(e=jt(32)){
if(this.#n=e.includes(vr),this.#e=wn(He(e.replace(vr,"").trim()),32),this.#n){this.public=Dh(We(this.#e));return}let t=Mt(L1,this.#e);this.#t=yr?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let r=this.#t?.
export({format:"jwk"}).x;this.public=We(r?Buffer.from(r,"base64url"):xr.getPublicKey(this.#e))}exportSeed(){return(this.#n?vr:"")+We(this.#e)}sign(e){let t=jh(e);return this.#n?We($g(this.#e,this.public,
t)):We((this.#t&&yr?.sign(null,t,this.#t))??xr.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}},Fh=new es,T1=4096;function Dn(n,e,t){if(Gg(n))return!1;if(!yr&&Fh.has([n,e,t].join()))
return!0;let[r,s,o]=[He(n),jh(e),He(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(r).toString("base64url")});return yr?.verify(null,s,{key:i(),format:"jwk"},o)?!0:xr.verify(o,s,r,{zip215:!0})}catch{
return!1}}function rn(n,e,{value:t,signature:r}){return[n,e(t),r]}function Vg(n){let e=new Map,t=async([r,s,o])=>{let{subtle:i}=globalThis.crypto;e.has(r)||e.set(r,i.importKey("raw",He(r),"Ed25519",!1,
["verify"]));let a=await e.get(r);return!Gg(r)&&i.verify("Ed25519",a,He(o),jh(s))};return Promise.all(n.map(r=>t(r).catch(()=>!1)))}async function Hc(n){let e=await Vg(n);return n.every((t,r)=>e[r]||Dn(
...t))}async function zg(n){let e=await Vg(n);for(let[t,r]of n.entries())e[t]&&Fh.set(r.join(),!0);Fh.trim(T1)}function Io(n,e,t){return Dn(...rn(n,e,t))}function On(n=[]){if(n.some(Jn))throw new ut}function I1(n){let e=n.kind==="Set"?n.value:n;return e.kind==="Later"?e.value:null}function _o(n){let[e,t]=[n&&I1(n.content),n?.annex.extensions??[]];return e?
[e,...t]:t}function Uc({verdicts:n,extensions:e=[]}){return[...e,...n.flatMap(t=>t.kind==="Later"?[t.value]:[])]}function Xg(n){let e=n.kind==="Status"?n.value:n;return e.kind==="Later"?e.value:null}function _t({
value:{verdicts:n}}){let e=n.findIndex(({kind:t})=>t!=="Later");return e<0?[]:n.slice(e)}function qh(n){let e=n.kind==="Amendment"?n.amendment.value.change:null;return e?.kind==="Later"?[e.value]:[]}var O={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,passS:30*86400,timeoutS:30*86400,timeouts:16384,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,
records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,
idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function tt(n,e){return n.length<=e&&zn(n).length<=e}function Bo(n,e=bo){let t=e===Yn?O.format1BodyBytes:O.bodyBytes;switch(n.kind){case"Message":return tt(
n.content_type,O.labelBytes)&&n.body.length<=t;case"Create":return tt(n.name,O.streamNameBytes)&&tt(n.profile.name,O.labelBytes);case"Join":return tt(n.profile.name,O.labelBytes);case"SetProfile":return tt(
n.value.name,O.labelBytes);case"SetName":return tt(n.value,O.labelBytes);case"Set":return _1(n.value);case"Channel":return n.value.kind==="Archive"||tt(n.value.name,O.streamNameBytes);case"Timeout":return n.
for_s<=O.timeoutS;case"Purge":return n.ranges.length<=O.purgeRanges;case"Missing":return n.ranges.length<=O.missingRanges;default:return!0}}function _1(n){switch(n.kind){case"Name":return tt(n.value,O.
streamNameBytes);case"Topic":return tt(n.value,O.valueBytes);case"Rule":return n.value.kind!=="SlowS"||n.value.value<=O.slowS;case"Key":return tt(n.name,O.labelBytes)&&(n.value?.length??0)<=O.valueBytes;default:
return!0}}function Jg(n){let e=[...n].reduce((t,[r,s])=>t+zn(r).length+s.length,0);return n.size<=O.keys&&e<=O.keysBytes}function Fc(n){if(n.kind==="Create")return[n.name,n.profile.name];if(n.kind==="Join")return[n.profile.name];if(n.kind==="SetProfile")return[n.value.name];if(n.kind==="SetName")return[n.value];if(n.kind===
"Channel")return n.value.kind==="Archive"?[]:[n.value.name];let e=n.kind==="Set"?n.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function B1(n,[e="",t=""]){if(n.kind==="Create")return{
...n,name:e,profile:{...n.profile,name:t}};if(n.kind==="Join")return{...n,profile:{...n.profile,name:e}};if(n.kind==="SetProfile")return{...n,value:{...n.value,name:e}};if(n.kind==="SetName")return{...n,
value:e};if(n.kind==="Channel"&&n.value.kind!=="Archive")return{...n,value:{...n.value,name:e}};let r=n.kind==="Set"?n.value:null;return r?.kind==="Name"||r?.kind==="Topic"?{kind:"Set",value:{...r,value:e}}:
n}function Yg(n){return Fc(n).map(e=>e?{kind:"Salt",value:jt(16)}:null)}var Kh=n=>n?.kind==="Hash";function br({annex:n}){return n.covers.some(Kh)}function Zg({content:n,version:e}){return n.kind==="S\
et"&&n.value.kind==="Key"||e<ft&&Fc(n).some(Boolean)}function Qg(n){let[{covers:e},t]=[n.annex,br(n)],r=n.version>=ft?Fc(n.content):[],s=(o,i)=>r[i]===""===(!o||t)&&(!o||Kh(o)===t);return r.length===e.
length&&e.every(s)}function jc(n,e){return e.kind==="Salt"?["",{kind:"Hash",value:x.text([e.value,n])}]:[n,e]}function ew(n){if(!n.annex.covers.some(Boolean))return n;let[e,t]=[Fc(n.content),[...n.annex.
covers]];return e.forEach((r,s)=>{t[s]&&([e[s],t[s]]=jc(r,t[s]))}),{...n,content:B1(n.content,e),annex:{...n.annex,covers:t}}}function Dc(n,e){if(!e)return[n,null];let[t,r]=jc(n,e.cover);return[t,{...e,
cover:r}]}function Fs(n){let{role:e,joined:t,joined_at:r,floor:s,profile:o,demoted:i,naming:a,keys:c,extensions:l}=n,[f,u]=Dc(o.name,a),h={role:e,joined:t,joined_at:r,floor:s,profile:{name:f,home:o.home},
demoted:i,naming:u,keys:c};return l?{...h,extensions:l}:h}function tw(n){let[e,t]=Dc(n.name,n.naming);return{...n,name:e,naming:t}}function qc(n){let[e,t]=Dc(n.name,n.namings[0]),[r,s]=Dc(n.topic,n.namings[1]);
return x.settings({...n,name:e,topic:r,namings:[t,s]})}function ts(...n){return!n.some(e=>Kh(e?.cover))}function Po(n){return n.kind==="Retract"?[n.position]:(n.kind==="Purge"||n.kind==="Missing"?n.ranges:
[]).filter(({start:t,end:r})=>r===t+1n).map(({start:t})=>t)}function sn(n,e,t){let r=t.content.kind==="Create"&&e!==n;return x.entry({group:n,stream:r?ce:e,...ew(t)})}function kr(n,e){let t=x.circle(sn(n,ce,e));return e.version<ft||e.content.kind!=="Create"?t:
Vh(t,e.content.history)}function nw(n,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:wm(x.channel([n,Lt(e)]),t.history)}function rw(n,{stream:e,entry:t}){
return x.signedEntry([sn(n,e,t),t.signature])}function Lt(n){return x.author([n.author,x.salt(n.salt)])}var Pi=2**32-1;function on({kind:n}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(n)}function P1(n){return on(n)?+(n.kind!=="Join"&&n.kind!=="Accept"):null}function an(n){return n.kind==="Set"&&n.value.kind==="History"&&n.value.value==="SinceJoin"}function Kc(n){return jt(
8)+We(re(j,n))}function sw({version:n,content:e,salt:t}){return n>=ft&&an(e)?Ce(j,He(t.slice(16))):0n}function No(n,e,t,r,s,o={...Si,turn:P1(r)},i=jt(16)){let a={version:bo,author:n.public,salt:i,deadline:s,
content:r,annex:{...o,covers:Yg(r)}};return{stream:t,entry:{...a,signature:n.sign(sn(e,t,a))}}}function er({kind:n}){return n==="Message"||n==="Seal"?n:["Retract","Purge","Expire","Missing"].includes(
n)?"Purge":"State"}function Ni({kind:n}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Jump","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].
includes(n)}function ow({kind:n}){return n==="Create"||n==="Join"||n==="SetProfile"||n==="SetHome"}function Wh(n){return n.kind==="SetProfile"?n.value.home:n.kind==="SetHome"?n.value:n.kind==="Create"||
n.kind==="Join"?n.profile.home:null}function $c(n){return n.content.kind==="Close"?n.content.value.user:tr(n)}function tr({author:n,content:e}){return e.kind==="Leave"?n:e.kind==="Kick"||e.kind==="Ban"||
e.kind==="Removal"?e.user:null}function N1(n){let{version:e,content:t,annex:r}=n,{kind:s}=t;return e<Rs&&_o(n).length>0||r.pass!==null&&(e<Rs||s!=="Join")?!1:["Channel","BeginChannel","Timeout","KeepI\
nvite","Jump"].includes(s)?e>=Rs:r.turn===null&&e>=ft&&on(t)||e<ft&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(s)||e<=ft&&s===
"Rehome"||e<ft&&s==="Set"&&t.value.kind==="Rule"?!1:!(e===Yn?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(s)}function H1({version:n,content:e,annex:{signer:t}}){return t.kind==="Fi\
rst"?!0:n<ft||Ni(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function Gh(n){return n.length>0&&n.every(({start:e,end:t},r)=>e<t&&e>=(n[r-1]?.end??0n))}function iw(n,e,t){
let{content:r,deadline:s}=e;if(!N1(e)||!Qg(e)||!H1(e)||!Bo(r,e.version)||s<t.time||s>t.time+O.deadlineS)return!1;let{pass:o}=e.annex;return o!==null&&(o<s||o>s+O.passS)?!1:r.kind==="BeginChannel"?t.position===
0n&&Vr(t.stream)===r.value:r.kind==="Channel"?t.stream===n:te(t.stream)&&!ym(r)?!1:r.kind==="Purge"||r.kind==="Missing"?Gh(r.ranges):r.kind==="Create"?t.position===0n&&(t.stream===n||t.stream===kr(n,e)):
r.kind!=="Add"||t.stream!==n}var $h="676833";function Vh(n,e){return`${n.slice(0,-8)}${$h}${e==="Full"?"01":"00"}`}function Wc(n){return n.endsWith(`${$h}00`)?"SinceJoin":n.endsWith(`${$h}01`)?"Full":
null}function aw(n,e,t){let r=s=>BigInt(`0x${s.slice(0,16)}`);return n.slice(0,16)+(r(x.mapPath(e))^r(t)).toString(16).padStart(16,"0")}var cw="/v1/client",Gc=class extends Error{},Ho=class extends Error{constructor(){super("the server has too many callers")}};function U1(n){let{value:e,additions:t}=Em(gc,n),r=t.get(kc);try{return r?{
...e,staples:Ce(og,r)}:e}catch{return e}}async function*lw(n,e){let t=[],r=0,s=null;for await(let o of n){if(e?.(o.length),t.push(o),r+=o.length,r<(s??4))continue;let i=new yn(D1(t,r));for(;i.left>=(s??
4);)if(s===null)s=i.number(4),y(s<=O.frameBytes,"Malformed");else{let a=U1(i.take(s)),c=Xg(a);if(!c)yield a;else if(Jn(c))throw new ut(!1);s=null}r=i.left,t=[i.take(r)]}if(s!==null||r>0)throw new Error(
"the response ended inside a frame")}function D1(n,e){let t=new Uint8Array(e),r=0;for(let s of n)t.set(s,r),r+=s.length;return t}var se=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},nt=class extends Error{wasHeard;constructor(e,t,r=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=r}},nr=class extends Error{constructor(){super("its chain is older than the one asked for")}},F1={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days or by members who are, remove or time out over 32 such members a day, or remove the owner of a circle that you are in",InvitePaused:"\
the invite is paused; try again later, or ask a moderator",InviteBusy:"the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; rest\
ore this device from the phrase, and give it",Later:"the group's authority refused, for a reason that this program does not know; upgrade it to see that",Archived:"the channel is archived",Inherited:"\
a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is locked down, so only \
its moderators can post, invite or add anything",TimedOut:"a moderator has timed you out; you can still read, retract and leave until it ends",PassInvalid:"the pass is not valid: it is for another key\
, is used, has expired, or ends over 30 days from now",NoPreview:"the link works, but the group's owner shows nothing before a join",Withdrawn:"the entry was withdrawn when a block or a quota had turn\
ed it away; sign it again",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},U=class extends Error{refusal;name="Refused";constructor(e){super(
F1[e]??`the group's authority refused: ${e}`),this.refusal=e}},rr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}},
cn=class extends Error{name="LostRemovals";constructor(){super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};function Mn(n,e){if(e==="No\
tMember")return new rr;let t=new U(e);return e==="DeadlinePassed"||e==="Unsettled"?new Kt([n],t):t}var Te=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.
kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},j1={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"\
blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},Bt=class extends Te{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),
this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${j1[e.what]}${t}`}};function q1(n){switch(n.kind){case"Bytes":return`you hav\
e written all that you may in this group, and have room in ${n.retry_after_s} s`;case"Length":return`you may write at most ${n.bytes_max} bytes at once in this group`;case"Circles":return`you own as m\
any circles as you may in this group, which is ${n.most}`;case"Registrations":return`your address has registered too often, and may again in ${n.retry_after_s} s`}}var yt=class extends Te{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=q1(e)}},An=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${xi}; `+(e<xi?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},K1=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Do(n){if(n.kind==="Blocked")return new Bt(n.value);if(n.kind==="OverQuota")return new yt(n.value);let e=n.kind==="BadRequest"&&K1.exec(n.value)?.[2];return e?new An(Number(e)):new Te(n)}var Xt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Jt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Kt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},sr=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},Ge=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Sr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Uo=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function qt(n){return n.map(({cause:e})=>e)}function ot(n,e){
return n instanceof Te&&n.problem.kind===e}function Vc(n){let[e]=qt(n),t=r=>[Ee,Uo,Sr].some(s=>r instanceof s)||r instanceof U&&r.refusal==="WrongHome";return qt(n).some(t)?"Lied":e instanceof Te&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:qt(n).some(r=>r instanceof Ho)?"Crowded":e instanceof nr||ot(e,"UnknownGroup")?"Behind":qt(n).some(r=>r instanceof ut)||e instanceof An||e instanceof Te&&
!ot(e,"Unavailable")?"Declined":n.some(r=>r instanceof nt&&r.wasHeard)?"Unavailable":"Unreachable"}function js(n,e=[]){if(qt(e).some(r=>ot(r,"Stopped")))return new Jt;if(qt(e).some(r=>ot(r,"Full")))return new Xt;
let t=qt(e).find(r=>r instanceof Bt||r instanceof yt);return qt(e).some(r=>r instanceof ut)||qt(n).some(zh)?new ut:t??Xh(n)??new se(n)}function zh(n){return n instanceof ut&&n.isCertain}function Xh(n){
let e=qt(n).filter(t=>!ot(t,"UnknownGroup"));return e.every(t=>t instanceof An)?e.at(-1):void 0}async function Jh(n,e,t){let r=await n.sign(n.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await n.submit([r]);if(typeof s=="string")throw Mn(r,s);return nw(n.id,r.entry)}function Yh(n,e,t){
return n.write(n.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function Zh(n,e,t=!0){return n.write(n.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function Hi(n){
let e=[];for await(let t of n.list(n.id,"Channels"))y(e.push(t)<=O.channels,"Rows");return new Map(e.sort(([,t],[,r])=>Number(t.created-r.created)))}function zc(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var Xc=n=>n?`"${n}" `:"";function Qh(n,e=""){if(typeof n!=
"boolean")throw new TypeError(Xc(e)+"expected boolean, got type="+typeof n);return n}function Jc(n,e=""){if(typeof n!="number")throw new TypeError(Xc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(
n)||n<0)throw new RangeError(Xc(e)+"expected integer >= 0, got "+n);return n}function Pt(n,e,t=""){if(zc(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Jc(e,"length");let r=zc(n),s=e!==void 0?` o\
f length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=Xc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Ui(n){return new Uint32Array(n.buffer,n.byteOffset,Math.floor(n.byteLength/4))}function Di(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}var or=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function Et(n){return n<<24&4278190080|n<<8&16711680|n>>>8&65280|n>>>24&255}function $1(n){for(let e=0;e<n.length;e++)n[e]=Et(n[e]);return n}var Fi=or?n=>n:$1;function ns(n,e){return!n.byteLength||!e.byteLength?!1:n.buffer===e.buffer&&n.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<n.byteOffset+n.byteLength}function Yc(n,e){if(n=Pt(n),e=Pt(e),n.length!==e.length)return!1;let t=0;for(let r=0;r<n.length;r++)t|=n[r]^e[r];return t===0}function ji(n,e,t=0){for(let r=t;r<n.length;r++)if(zc(n[r]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function W1(n){if(!n)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Zc=(n,e)=>{function t(r,...s){if(Pt(r,void 0,"key"),n.nonceLength!==void 0){let u=s[0];Pt(
u,n.varSizeNonce?void 0:n.nonceLength,"nonce"),s[0]=nd(u)}let o=n.tagLength,i=n.nonceLength!==void 0?1:0;n.withAAD||ji(s,!1,i),n.withAAD&&s[i]!==void 0&&Pt(s[i],void 0,"AAD");let a=e(r,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Pt(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=W1(l),Pt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Pt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,n),t};function ed(n,e,t=!0){if(Jc(
n,"expectedLength"),Qh(t,"onlyAligned"),e===void 0)return new Uint8Array(n);if(Pt(e,n,"output"),t&&!td(e))throw new Error("invalid output, must be aligned");return e}function td(n){return n.byteOffset%4===0}function nd(n){Pt(n);let e=new Uint8Array(n.length);return e.set(n),e}var Qc=16,G1=512,V1=(()=>{let n=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let r=0;r<8;r++)e&1<<r&&(t^=3774873600>>>7-r);n[e]=t}return n})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),ve=new Int32Array(4),ln=new Uint8Array(Qc),rs=(n,e)=>n[e]<<24|n[e+1]<<16|n[e+2]<<8|n[e+3],ss=(n,e)=>n[e+3]<<24|n[e+2]<<16|n[e+1]<<8|n[e];function z1(n,e,t,r,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;n[h]=0,e[h]=0,t[h]=0,r[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;n[p]=i,e[p]=a,t[p]=c,r[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=n[p],g=e[p],w=t[p],v=r[p];for(let k=1;k<d;k++){let E=h+k,A=p+k;n[A]=m^n[E],e[A]=g^e[E],t[A]=w^t[E],r[A]=v^r[E]}}}}function qi(n,e,t,r,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,v=(p&
255)+768;l^=n[m]^n[g]^n[w]^n[v],f^=e[m]^e[g]^e[w]^e[v],u^=t[m]^t[g]^t[w]^t[v],h^=r[m]^r[g]^r[w]^r[v]}else for(let m=0;m<4;m++){let g=V1[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,v=(p&15)+16;l^=n[w]^n[v],f^=e[w]^e[v],u^=t[w]^t[v],h^=r[w]^r[v],p>>>=8}}ve[0]=l,ve[1]=f,ve[2]=u,ve[3]=h}function fw(n,e,t){let r=ve[0],s=ve[1],o=ve[2],i=ve[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+3],l=((i>>>16^n[a+2])&255)+256,f=((i>>>8^n[a+1])&255)+512,u=((i^n[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+7],l=((o>>>16^n[a+6])&255)+256,f=((o>>>8^n[a+5])&255)+512,u=((o^n[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+11],l=((s>>>16^n[a+10])&255)+256,f=((s>>>8^n[a+9])&255)+512,u=((s^n[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a+15],l=((r>>>16^n[a+14])&255)+
256,f=((r>>>8^n[a+13])&255)+512,u=((r^n[a+12])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+12],l=((i>>>16^n[a+13])&255)+256,f=((i>>>8^n[a+14])&255)+512,u=((i^n[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+8],l=((o>>>16^n[a+9])&255)+256,f=((o>>>8^n[a+10])&255)+512,u=((o^n[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+4],l=((s>>>16^n[a+5])&255)+256,f=((s>>>8^n[a+6])&255)+512,u=((s^n[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a],l=((r>>>16^n[a+1])&
255)+256,f=((r>>>8^n[a+2])&255)+512,u=((r^n[a+3])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}ve[0]=r,ve[1]=s,ve[2]=o,ve[3]=
i}function uw(n,e,t,r,s){ve[0]=0,ve[1]=0,ve[2]=0,ve[3]=0;let o=s>G1;return z1(ge,we,ye,xe,o?4:2,o?8:4,n,e,t,r),o?1024:32}function rd(n,e,t){let r=e.length,s=r-r%Qc;if(s>0)if(n===1024)fw(e,s,t);else for(let o=0;o<s;o+=Qc)t?qi(ge,we,ye,xe,!1,ve[0]^ss(e,o+12),ve[1]^ss(e,o+8),ve[2]^ss(e,o+4),ve[3]^ss(e,o)):qi(ge,we,ye,xe,!1,
ve[0]^rs(e,o),ve[1]^rs(e,o+4),ve[2]^rs(e,o+8),ve[3]^rs(e,o+12));if(s<r){ln.fill(0),ln.set(e.subarray(s));try{n===1024?fw(ln,Qc,t):t?qi(ge,we,ye,xe,!1,ve[0]^ss(ln,12),ve[1]^ss(ln,8),ve[2]^ss(ln,4),ve[3]^
ss(ln,0)):qi(ge,we,ye,xe,!1,ve[0]^rs(ln,0),ve[1]^rs(ln,4),ve[2]^rs(ln,8),ve[3]^rs(ln,12))}finally{ln.fill(0)}}}function sd(n,e,t,r,s){qi(ge,we,ye,xe,n===1024,ve[0]^e,ve[1]^t,ve[2]^r,ve[3]^s)}function hw(){
return ve}function dw(n){ve.fill(0),ln.fill(0),ge.fill(0,0,n),we.fill(0,0,n),ye.fill(0,0,n),xe.fill(0,0,n)}var od=16;var Y1=283;function vw(n){if(![16,24,32].includes(n.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+n.length)}function id(n){return n<<1^Y1&-(n>>7)}function pw(n,e){
let t=0;for(;e>0;e>>=1)t^=n&-(e&1),n=id(n);return t}var ke=(()=>{let n=new Uint8Array(256);for(let t=0,r=1;t<256;t++,r^=id(r))n[t]=r;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let r=n[255-t];r|=r<<8,e[n[t]]=(r^r>>4^r>>5^r>>6^r>>7^99)&255}
return Di(n),e})();var Z1=n=>n<<24|n>>>8,Q1=n=>n<<8|n>>>24,tl=n=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let r=ke[t],s=pw(r,3)<<24|r<<16|r<<8|pw(r,2);for(let o=0;o<n;o++)s=Q1(s);e[t]=s}return e},X=tl(0),Y=tl(1),
Z=tl(2),J=tl(3);var e2=(()=>{let n=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=id(t))n[e]=t;return n})(),K=new Int32Array(60),fe=new Int32Array(4),Ki=new Int32Array(1024),Fo=new Uint8Array(od),jo=new Uint8Array(od),
Er=(n,e)=>n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24,$t=(n,e,t)=>{n[e]=t,n[e+1]=t>>>8,n[e+2]=t>>>16,n[e+3]=t>>>24},mw=n=>ke[n&255]|ke[n>>>8&255]<<8|ke[n>>>16&255]<<16|ke[n>>>24]<<24;function gw(n,e){Pt(n,void 0,
"aes key"),vw(n);let t=n.length,r=t>>>2,s=t+28;for(let o=0,i=0;o<r;o++,i+=4)e[o]=Er(n,i);for(let o=r;o<s;o++){let i=e[o-1];o%r===0?i=mw(Z1(i))^e2[o/r-1]:r>6&&(o&7)===4&&(i=mw(i)),e[o]=e[o-r]^i}return s}function qo(n,e,t,r,s){let o=s-4;n^=K[0],e^=K[1],t^=K[2],r^=K[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=X[n&255]^Y[e>>>8&255]^Z[t>>>16&255]^J[r>>>24]^K[f],a=X[e&255]^Y[t>>>8&255]^Z[r>>>16&255]^J[n>>>
24]^K[f+1],c=X[t&255]^Y[r>>>8&255]^Z[n>>>16&255]^J[e>>>24]^K[f+2],l=X[r&255]^Y[n>>>8&255]^Z[e>>>16&255]^J[t>>>24]^K[f+3],n=X[i&255]^Y[a>>>8&255]^Z[c>>>16&255]^J[l>>>24]^K[f+4],e=X[a&255]^Y[c>>>8&255]^
Z[l>>>16&255]^J[i>>>24]^K[f+5],t=X[c&255]^Y[l>>>8&255]^Z[i>>>16&255]^J[a>>>24]^K[f+6],r=X[l&255]^Y[i>>>8&255]^Z[a>>>16&255]^J[c>>>24]^K[f+7];i=X[n&255]^Y[e>>>8&255]^Z[t>>>16&255]^J[r>>>24]^K[o-4],a=X[e&
255]^Y[t>>>8&255]^Z[r>>>16&255]^J[n>>>24]^K[o-3],c=X[t&255]^Y[r>>>8&255]^Z[n>>>16&255]^J[e>>>24]^K[o-2],l=X[r&255]^Y[n>>>8&255]^Z[e>>>16&255]^J[t>>>24]^K[o-1],fe[0]=(ke[i&255]|ke[a>>>8&255]<<8|ke[c>>>
16&255]<<16|ke[l>>>24]<<24)^K[o],fe[1]=(ke[a&255]|ke[c>>>8&255]<<8|ke[l>>>16&255]<<16|ke[i>>>24]<<24)^K[o+1],fe[2]=(ke[c&255]|ke[l>>>8&255]<<8|ke[i>>>16&255]<<16|ke[a>>>24]<<24)^K[o+2],fe[3]=(ke[l&255]|
ke[i>>>8&255]<<8|ke[a>>>16&255]<<16|ke[c>>>24]<<24)^K[o+3]}function t2(n,e,t,r,s,o,i,a,c,l,f,u,h){let d=K[h],p=K[h+1],m=K[h+2],g=K[h+3],w=K[h+4],v=K[h+5],k=K[h+6],E=K[h+7],A=K[h+8],L=K[h+9],I=K[h+10],N=K[h+11],H=K[h+12],G=K[h+13],T=K[h+14],ne=K[h+15],ee=K[h+16],
q=K[h+17],V=K[h+18],R=K[h+19],D=K[h+20],$=K[h+21],W=K[h+22],ae=K[h+23],ue=K[h+24],le=K[h+25],Oe=K[h+26],Ie=K[h+27],at=K[h+28],qe=K[h+29],Qe=K[h+30],$e=K[h+31],lt=K[12],Ft=K[13],kt=K[14],Gr=K[15],Os=K[16],
lo=K[17],fo=K[18],uo=K[19],ho=K[20],po=K[21],mo=K[22],Uu=K[23],Du=K[24],ja=K[25],qa=K[26],Ka=K[27];for(;f<u;f+=4,o++){let As=n^(a?X[o^i]:J[o^i]),Re=e^X[As&255],Le=t^J[As>>>24],Fe=r^Z[As>>>16&255],je=s^
Y[As>>>8&255],_e=0,Be=0,Pe=0,Ne=0;h>12&&(_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>16&255]^J[je>>>24]^lt,Be=X[Le&255]^Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^Ft,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>
24]^kt,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>16&255]^J[Fe>>>24]^Gr,Re=X[_e&255]^Y[Be>>>8&255]^Z[Pe>>>16&255]^J[Ne>>>24]^Os,Le=X[Be&255]^Y[Pe>>>8&255]^Z[Ne>>>16&255]^J[_e>>>24]^lo,Fe=X[Pe&255]^Y[Ne>>>8&255]^
Z[_e>>>16&255]^J[Be>>>24]^fo,je=X[Ne&255]^Y[_e>>>8&255]^Z[Be>>>16&255]^J[Pe>>>24]^uo,h>20&&(_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>16&255]^J[je>>>24]^ho,Be=X[Le&255]^Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^
po,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>24]^mo,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>16&255]^J[Fe>>>24]^Uu,Re=X[_e&255]^Y[Be>>>8&255]^Z[Pe>>>16&255]^J[Ne>>>24]^Du,Le=X[Be&255]^Y[Pe>>>8&255]^Z[Ne>>>
16&255]^J[_e>>>24]^ja,Fe=X[Pe&255]^Y[Ne>>>8&255]^Z[_e>>>16&255]^J[Be>>>24]^qa,je=X[Ne&255]^Y[_e>>>8&255]^Z[Be>>>16&255]^J[Pe>>>24]^Ka)),_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>16&255]^J[je>>>24]^d,Be=X[Le&255]^
Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^p,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>24]^m,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>16&255]^J[Fe>>>24]^g,Re=X[_e&255]^Y[Be>>>8&255]^Z[Pe>>>16&255]^J[Ne>>>
24]^w,Le=X[Be&255]^Y[Pe>>>8&255]^Z[Ne>>>16&255]^J[_e>>>24]^v,Fe=X[Pe&255]^Y[Ne>>>8&255]^Z[_e>>>16&255]^J[Be>>>24]^k,je=X[Ne&255]^Y[_e>>>8&255]^Z[Be>>>16&255]^J[Pe>>>24]^E,_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>
16&255]^J[je>>>24]^A,Be=X[Le&255]^Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^L,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>24]^I,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>16&255]^J[Fe>>>24]^N,Re=X[_e&255]^Y[Be>>>
8&255]^Z[Pe>>>16&255]^J[Ne>>>24]^H,Le=X[Be&255]^Y[Pe>>>8&255]^Z[Ne>>>16&255]^J[_e>>>24]^G,Fe=X[Pe&255]^Y[Ne>>>8&255]^Z[_e>>>16&255]^J[Be>>>24]^T,je=X[Ne&255]^Y[_e>>>8&255]^Z[Be>>>16&255]^J[Pe>>>24]^ne,
_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>16&255]^J[je>>>24]^ee,Be=X[Le&255]^Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^q,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>24]^V,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>
16&255]^J[Fe>>>24]^R,Re=X[_e&255]^Y[Be>>>8&255]^Z[Pe>>>16&255]^J[Ne>>>24]^D,Le=X[Be&255]^Y[Pe>>>8&255]^Z[Ne>>>16&255]^J[_e>>>24]^$,Fe=X[Pe&255]^Y[Ne>>>8&255]^Z[_e>>>16&255]^J[Be>>>24]^W,je=X[Ne&255]^Y[_e>>>
8&255]^Z[Be>>>16&255]^J[Pe>>>24]^ae,_e=X[Re&255]^Y[Le>>>8&255]^Z[Fe>>>16&255]^J[je>>>24]^ue,Be=X[Le&255]^Y[Fe>>>8&255]^Z[je>>>16&255]^J[Re>>>24]^le,Pe=X[Fe&255]^Y[je>>>8&255]^Z[Re>>>16&255]^J[Le>>>24]^
Oe,Ne=X[je&255]^Y[Re>>>8&255]^Z[Le>>>16&255]^J[Fe>>>24]^Ie,l[f]=c[f]^(ke[_e&255]|ke[Be>>>8&255]<<8|ke[Pe>>>16&255]<<16|ke[Ne>>>24]<<24)^at,l[f+1]=c[f+1]^(ke[Be&255]|ke[Pe>>>8&255]<<8|ke[Ne>>>16&255]<<
16|ke[_e>>>24]<<24)^qe,l[f+2]=c[f+2]^(ke[Pe&255]|ke[Ne>>>8&255]<<8|ke[_e>>>16&255]<<16|ke[Be>>>24]<<24)^Qe,l[f+3]=c[f+3]^(ke[Ne&255]|ke[_e>>>8&255]<<8|ke[Be>>>16&255]<<16|ke[Pe>>>24]<<24)^$e}}function ww(n,e,t,r,s,o,i,a,c,l){
let f=(e?r:Et(i))>>>0;if(l<=8){for(let q=0;q<l;q+=4)if(e?r=f:i=Et(f),qo(r,s,o,i,n),c[q]=a[q]^fe[0],c[q+1]=a[q+1]^fe[1],c[q+2]=a[q+2]^fe[2],c[q+3]=a[q+3]^fe[3],f=f+1>>>0,!t&&!e&&f===0){let V=Et(o)+1>>>
0;if(o=Et(V),V===0){let R=Et(s)+1>>>0;s=Et(R),R===0&&(r=Et(Et(r)+1>>>0))}}e?r=f:i=Et(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i;return}let u=K[0],h=K[1],d=K[2],p=K[3],m=K[4],g=K[5],w=K[6],v=K[7],k=K[8],E=K[9],
A=K[10],L=K[11],I=n-32,N=e?u&255:p>>>24,H,G,T,ne;if(e){let q=s^h,V=o^d,R=i^p;H=Y[q>>>8&255]^Z[V>>>16&255]^J[R>>>24]^m,G=X[q&255]^Y[V>>>8&255]^Z[R>>>16&255]^g,T=X[V&255]^Y[R>>>8&255]^J[q>>>24]^w,ne=X[R&
255]^Z[q>>>16&255]^J[V>>>24]^v}else{let q=r^u,V=s^h,R=o^d;H=X[q&255]^Y[V>>>8&255]^Z[R>>>16&255]^m,G=X[V&255]^Y[R>>>8&255]^J[q>>>24]^g,T=X[R&255]^Z[q>>>16&255]^J[V>>>24]^w,ne=Y[q>>>8&255]^Z[V>>>16&255]^
J[R>>>24]^v}let ee=0;for(;ee<l;){let q=f&255,V=256-q<<2,R=ee+V<l?ee+V:l,D,$,W;if(e){let qe=f^u;D=G^J[qe>>>24],$=T^Z[qe>>>16&255],W=ne^Y[qe>>>8&255]}else{let qe=Et(f)^p;D=G^Z[qe>>>16&255],$=T^Y[qe>>>8&
255],W=ne^X[qe&255]}let ae=Y[D>>>8&255]^Z[$>>>16&255]^J[W>>>24]^k,ue=X[D&255]^Y[$>>>8&255]^Z[W>>>16&255]^E,le=X[$&255]^Y[W>>>8&255]^J[D>>>24]^A,Oe=X[W&255]^Z[D>>>16&255]^J[$>>>24]^L;t2(H,ae,ue,le,Oe,q,
N,e,a,c,ee,R,I);let Ie=R-ee>>>2,at=f+Ie>>>0;if(!t&&!e&&at<f){let qe=Et(o)+1>>>0;if(o=Et(qe),qe===0){let Ft=Et(s)+1>>>0;s=Et(Ft),Ft===0&&(r=Et(Et(r)+1>>>0))}let Qe=r^u,$e=s^h,lt=o^d;H=X[Qe&255]^Y[$e>>>
8&255]^Z[lt>>>16&255]^m,G=X[$e&255]^Y[lt>>>8&255]^J[Qe>>>24]^g,T=X[lt&255]^Z[Qe>>>16&255]^J[$e>>>24]^w,ne=Y[Qe>>>8&255]^Z[$e>>>16&255]^J[lt>>>24]^v}f=at,ee=R}e?r=f:i=Et(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=
i}var yw=1073741824;function xw(n,e,t,r,s,o,i,a,c){let l=a.length,f=l-l%od;if(f>0)if(or&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>yw?yw:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.
byteOffset+u,d),m=new Int32Array(c.buffer,c.byteOffset+u,d);ww(n,e,t,r,s,o,i,p,m,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<
d;p++,m+=4)Ki[p]=Er(a,m);ww(n,e,t,r,s,o,i,Ki,Ki,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3];for(let p=0,m=u;p<d;p++,m+=4)$t(c,m,Ki[p]);u+=h}}finally{Ki.fill(0)}if(f<l){qo(r,s,o,i,n);try{$t(Fo,0,fe[0]),$t(Fo,4,
fe[1]),$t(Fo,8,fe[2]),$t(Fo,12,fe[3]);for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^Fo[h]}finally{Fo.fill(0)}}fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i}function n2(n,e,t,r){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;r?sd(n,c,l,i,a):sd(n,i,a,c,l)}var el=(n,e,t)=>r=>{if(!Number.isSafeInteger(r)||e>r||r>t){let s="["+e+".."+t+"]";throw new Error(""+n+": expected value in range "+s+", got "+r)}},bw=Zc({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,r,...s){ji(s,!0);let o=16,i=el("AAD",0,2**36),a=el("plaintext",0,2**36),c=el("nonce",12,12),l=el("ciphertext",16,2**36+16);Pt(e,void 0,"aes key"),vw(e),c(t.length),r!==void 0&&
i(r.length);let f=Er(t,0),u=Er(t,4),h=Er(t,8);function d(){let m=gw(e,K),g=new Uint8Array(e.length);try{qo(0,f,u,h,m);let w=fe[0],v=fe[1];qo(1,f,u,h,m);let k=fe[0],E=fe[1],A=-(w&1),L=w>>>1|v<<31,I=v>>>
1|k<<31,N=k>>>1|E<<31,H=E>>>1^3774873600&A;for(let G=0,T=2;G<g.length;G+=8,T++)qo(T,f,u,h,m),$t(g,G,fe[0]),$t(g,G+4,fe[1]);return gw(g,K),{tw:m,h0:H,h1:N,h2:I,h3:L}}finally{g.fill(0)}}function p(m,g,w,v,k,E){
let A=r?r.length:0,L=uw(g,w,v,k,E.length+A);try{r&&A&&rd(L,r,!0),E.length&&rd(L,E,!0),n2(L,A,E.length,!0);let I=hw();qo(I[3]^f,I[2]^u,I[1]^h,I[0]&2147483647,m)}finally{dw(L)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:v,h1:k,h2:E,h3:A}=d(),L=new Uint8Array(g+o);p(w,v,k,E,A,m);let I=fe[0],N=fe[1],H=fe[2],G=fe[3];return $t(L,g,I),$t(L,g+4,N),$t(L,g+8,H),$t(L,g+12,G),xw(w,!0,!0,I,N,H,G|2147483648,
m,L.subarray(0,g)),L}finally{K.fill(0),fe.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:v,h0:k,h1:E,h2:A,h3:L}=d(),I=new Uint8Array(g.length);if(xw(v,!0,!0,Er(w,0),
Er(w,4),Er(w,8),Er(w,12)|2147483648,g,I),p(v,k,E,A,L,I),$t(jo,0,fe[0]),$t(jo,4,fe[1]),$t(jo,8,fe[2]),$t(jo,12,fe[3]),!Yc(w,jo))throw Di(I),new Error("invalid polyval tag");return I}finally{K.fill(0),fe.
fill(0),jo.fill(0)}}}});var ad=200,r2=2048,nl=20,$i=S({stream:Xn(8),next:j,time:C});function Or(...n){let e=n.flat().sort((r,s)=>Number(r.next-s.next)||r.time-s.time);return[...new Map(e.map(r=>[r.stream,r])).values()].sort(
(r,s)=>s.time-r.time||(r.stream<s.stream?-1:1)).slice(0,r2)}function Ko(n){return n.slice(0,16)}function cd(n,e){let t=Or(e,n).slice(0,ad);return t.every(r=>n.includes(r))?null:t}function kw(n){let e=new Uint8Array(
ad*nl);for(let[t,r]of n.entries())e.set(re($i,r),t*nl);return e}function Sw(n){return Array.from({length:ad},(t,r)=>Ce($i,n.subarray(r*nl,(r+1)*nl))).filter(({next:t})=>t>0n)}function Ew(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var rl=n=>n?`"${n}" `:"";function $o(n,e=""){if(typeof n!="number")throw new TypeError(rl(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(rl(e)+"expected integer >= 0, got "+n);return n}function Ow(n,e=""){if(typeof n!="boolean")throw new TypeError(rl(e)+"expected boolean, got type="+typeof n);return n}function Wi(n,e,t=""){if(Ew(n)&&(e===void 0||n.length===e))return n;e!==void 0&&$o(
e,"length");let r=Ew(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=rl(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function ld(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function Aw(n,e){Wi(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function fd(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}function Mw(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function s2(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Rw(n,e){return s2((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}var Lw=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var o2=n=>n/2**32|0,i2=n=>n>>>0;function Cw(n,e,t,r){let s=o2(t),o=i2(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var sl=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){$o(e,"blockLen"),$o(t,"outputLen"),$o(r,"padOffset"),Ow(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=fd(this.buffer)}update(e){ld(this),Wi(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=fd(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
ld(this),Aw(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),Cw(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function ud(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var hd=ud(new Uint32Array(8),Math.sqrt,-1516613119);var Tw=ud(new Int32Array(64),Math.cbrt,-366505483),ol=new Int32Array(new ArrayBuffer(64)),dd=!1;function a2(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var c2=new Int32Array(8);function Iw(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],v=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((v>>>17|v<<15)^(v>>>19|v<<13)^v>>>10)|0)|0,e[d]=p}f=((l+Tw[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],v=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((v>>>17|v<<15)^(v>>>19|v<<13)^v>>>10)|0)|0,
e[m]=g}f=((l+Tw[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function l2(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Iw(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)a2(i,a,o[a>>>2]);return i}function f2(n,e,t,r){let s=!dd,o=s?ol:new Int32Array(16),i=s?c2:new Int32Array(8);s&&(dd=!0);try{return l2(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(dd=!1)}}function u2(n,e){let t=n.outputLen;return Mw(n,119,(r,s)=>f2(r,s,e,t))}var pd=class extends sl{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)ol[r]=e.getInt32(t,!1);Iw(this.S,ol)}roundClean(){for(let e=0;e<16;e++)ol[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},md=class extends pd{constructor(){super(
32,hd)}};var _w=u2(Rw(()=>new md,Lw(1)),hd);var h2=n=>n[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Bw(n){for(let e=0;e<n.length;e++){let t=n.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=n.length)return!1;let r=n.charCodeAt(++e);if(r<56320||
r>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function d2(n){if(typeof n!="string")throw new TypeError("invalid mnemonic type: "+typeof n);if(!Bw(n))throw new TypeError("expected well-\
formed Unicode string");return n.normalize("NFKD")}function p2(n){let e=d2(n),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Pw(n){
if(Wi(n),![16,20,24,28,32].includes(n.length))throw new RangeError("invalid entropy length")}var Nw=n=>{let e=8-n.length/4;return _w(n)[0]>>e<<e};function Hw(n){if(!Array.isArray(n)||n.length!==2048||typeof n[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");n.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Bw(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function m2(n,e){Hw(e);let t=new Uint8Array(
n.length+1);t.set(n),t[n.length]=Nw(n);let r=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,r.push(e[s>>>o&2047]),s&=(1<<o)-1);return r}function g2(n,e){Hw(e);let t=n.length/3*4,r=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of n){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,r[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(r[i]=s<<8-o);let a=r.subarray(0,t);if(r[t]!==
Nw(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function gd(n,e){let{words:t}=p2(n),r=g2(t,e);return Pw(r),r}function Uw(n,e){return Pw(n),m2(n,e).join(h2(e)?"\u3000":" ")}function Dw(n,e){
try{gd(n,e)}catch{return!1}return!0}var qs=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var Wo=12,w2=4,y2=/\u00ad|\u200c|\u200d|\u2060/g;function il(n){return(n.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function jw(n){return qs.find(e=>e===n||n.length>=w2&&e.startsWith(n))}function x2(n){
return n.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>il(t).length>0&&il(t).every(jw)).join(`
`)}function Fw(n){return n.map((e,t)=>t===Wo-1&&qs[qs.indexOf(e)^1]||e)}var Go=class extends Error{name="PhraseError"},ir=class n{isBound;#e;constructor(e,t){this.isBound=t,this.#e=We(e)}static random(e){
return new n(go(16).map((t,r)=>r<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace(y2,""),r=il(t).length,s=r>Wo?x2(t):t,o=il(s);if(o.length!==Wo)throw new Go(`a recovery phras\
e has ${Wo} words, and this has ${r}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===Wo&&a.length===Wo?a:o).map((l,f)=>{let u=jw(l);if(!u)throw new Go(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?Fw(c):c).join(" "),u=Dw(f,qs)&&new n(gd(f,qs),l);if(u&&!(l&&u.isAdded))return u}throw new Go(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=Uw(He(this.#e),qs);return this.isBound?Fw(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new et(x.recoverySeed(this.#e))}namer(){return new et(x.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=x.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:r}=Kg(e,this.recovery().public,this.namer().public);return[new et(vr+r),t]}signing(e){return new et(x.signingSeed([this.#e,e]))}};var v2=S({binding:ki,namer:B(b),home:B(oe(Ae,be))}),qw=vn(S({first:b,signing:b,certificate:B(nn),end:xn(ec,v2)}),({end:[n,e],...t})=>({...t,escrow:n,bound:e??null}),({escrow:n,bound:e,...t})=>({...t,end:[
n,e??void 0]})),wd=n=>n.exportSeed().slice(-64),b2={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},Se=class extends Error{failure;name="KeyError";constructor(e){super(b2[e]),this.failure=e}};function al(n){return bw(
He(x.sealingKey(wd(n))),new Uint8Array(12))}function Kw(n,e,t){return{number:e,bytes:al(t).encrypt(re(eh,n))}}function $w({bytes:n},e){try{return[Ce(eh,al(e).decrypt(n))]}catch{return[]}}var Yt=class n{phrase;#e;#t;first;public;certificate;constructor(e,t,r=new et(
(e.bound?vr:"")+e.first)){this.phrase=t,this.#e=e,this.first=r,this.#t=e.signing===e.first?this.first:new et(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return n.
restore(ir.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(vr))return new n(Ce(qw,He(t)),null);let[r,s]=[new et(t),t.slice(-64)];return new n({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,r)}static restore(e,t){let r=e.recovery(),s=t?.notes.flatMap(l=>$w(l,r)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new et(s.value),null]:e.first();if(!o)
throw new Se(t?"NoAccount":"NeedsHome");let a=n.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new Se("NoAccount");
let c=t?.residence;if(c&&!Dn(r.public,x.residence({...c,user:o.public}),c.signature))throw new Se("NoAccount");return a}static of(e,t,r,s){let[o,i,a]=[e.public,t.recovery(),r===0?e:t.signing(r)],c={recovery:i.
public,appointment:e.sign(x.appointment([o,i.public])),number:r,key:a.public,signature:i.sign(x.certificate({user:o,number:r,key:a.public}))},l=t.isAdded?Kw({kind:"First",value:e.exportSeed()},null,i):
null;return new n({first:wd(e),signing:wd(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,r]=[this.homeProof(e,ce),e?null:this.#n()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:r?.exportSeed()??null,home:s};return new n({...this.#e,bound:o},this.phrase,this.first)}#n(){let e=this.#e.bound?.namer;return e?new et(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:r}=this.#e;if(!r)return null;let[{binding:s},o]=[r,r.home&&r.home[0].server===e?.server?r.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#n();if(i)return{binding:s,home:e,signature:i.sign(x.homeProof([e,e?ce:t]))};if(!o)throw new Se("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new Se(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(x.residence({user:this.public,serial:e,home:t}))}}export(){return We(re(qw,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(vr))throw new Se("OtherRecovery");return n.of(this.first,ir.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new Se("OtherPhrase");
return new n(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new Se("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Se("Exhausted");return n.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&x.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let r=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return r?{kind:"Appointing",value:r}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:r}=this.#e;if(!t)return null;let s=e.map(o=>Kw(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:r?[r,...s]:s,markers:null,gap:null,residence:null,joined:[]}}sealMarkers(e){return al(this.#t).encrypt(kw(e))}openMarkers(e){try{return Sw(al(this.#t).decrypt(e))}catch{return[]}}open(e){return[
...e.notes.flatMap(r=>{let s=r.number===0?this.first:r.number&&this.phrase?.signing(r.number);return s?$w(r,s):[]}),...e.joined.map(r=>({kind:"Group",id:r,hints:[]}))]}};var xd=n=>Object.freeze(n());function k2(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}function Gw(n){if(!k2(
n))throw new TypeError("Uint8Array expected")}function cl(n,e){if(typeof e!="string")throw new TypeError(`${n}: string expected`);return!0}function Vw(n,e="number"){if(typeof n!="number")throw new TypeError(`${e}: expected number, got ${typeof n}`);
if(!Number.isSafeInteger(n))throw new RangeError(`${e}: expected safe integer, got ${n}`)}function S2(...n){let e=o=>o,t=(o,i)=>a=>o(i(a)),r=n.map(o=>o.encode).reduceRight(t,e),s=n.map(o=>o.decode).reduce(t,e);return{encode:r,decode:s}}function zw(...n){return S2(...n)}var E2=(()=>{let n=[];for(let e=0;e<40;e++)n.push(2**e);return n})();var Ww=(()=>{try{let n=new TextDecoder;return n.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?n:void 0}catch{return}})(),yd=8192;function O2(n){let e=n.length;if(Ww!==void 0&&e>=12)return Ww.decode(
n);if(e<=yd)return String.fromCharCode.apply(null,n);let t="";for(let r=0;r<e;r+=yd)t+=String.fromCharCode.apply(null,n.subarray(r,r+yd));return t}function Xw(n){if(Vw(n),n<=0||n>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=E2[n]-1;return{encode:t=>{Gw(t);let r=t.length,s=new Uint8Array(Math.ceil(r*8/n)),o=0,i=0,a=0;for(let c=0;c<r;)for(c+2<r?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=n,s[a++]=o>>i&e,!(i<n););return i>0&&(s[a]=o<<n-i&e),s},decode:t=>{let r=t.length,s=new Uint8Array(Math.floor(r*n/8)),o=0,i=0,a=0;for(let c=0;c<r;c++)for(o=(o<<
n|t[c])&65535,i+=n;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=n)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Jw(n,e){let t=n.length;if(t>128)
throw new Error("alphabet: max 128 letters");let r=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=n.charCodeAt(o);if(n.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");r[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=r[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return O2(i)},decode:o=>{cl("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${n}`);
a[c]=f}return a}}}function A2(n,e="="){return Vw(n),cl("padding",e),{encode(t){for(;t.length*n%8;)t+=e;return t},decode(t){cl("decode",t);let r=t.length;if(r*n%8)throw new Error("padding: invalid leng\
th");for(;r>0&&t[r-1]===e;r--)if((r-1)*n%8===0)throw new Error("padding: excess padding");return t.slice(0,r)}}}var M2=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",R2=/[\t\n\f\r ]/,L2=(n,e)=>{cl("base64",n);let t=e?"base64url":"base64";if(n.length>0&&R2.test(n))throw new Error(
"invalid base64");return Uint8Array.fromBase64(n,{alphabet:t,lastChunkHandling:"strict"})},C2=xd(()=>zw(Xw(6),Jw("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),A2(6)));var vd=xd(()=>M2?{encode(n){return Gw(n),n.toBase64()},decode(n){return L2(n,!1)}}:C2);var Vo=xd(()=>zw(Xw(6),Jw("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var T2=S({group:b,tenure:C,hints:M(Ae),invites:M(oe(b,b))}),I2=S({user:_,until:C,proofs:M(S({stream:b,invite:_,proof:be}),O.entries)}),_2=S({group:b,tenure:C,hints:M(Ae),last:B(b),web:B(me),pass:I2}),
Yw=oe(pt,T2),B2=[1,2,3,4],Zw=oe(pt,_2),Gi="guildhall:",Qw=4,P2={Scheme:`this is not an invite: an invite starts with "${Gi}"`,Damaged:"this invite is cut short or mistyped: copy it again",Version:"thi\
s invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Ar=class extends Error{failure;name="LinkError";constructor(e){super(P2[e]),this.failure=e}};function bd(n){
return Vo.encode(Mt(n,He(x.link(n)).subarray(0,Qw)))}function zo(n){let{last:e=null,web:t=null,pass:r}=n;if(r)return Gi+bd(re(Zw,[4,{...n,last:e,web:t,pass:r}]));let s=e?[re(b,e),...t===null?[]:[re(me,
t)]]:[];return Gi+bd(Mt(re(Yw,[1+s.length,n]),...s))}function Fn(n){if(!tt(n,O.pasteBytes))throw new Ar("TooLarge");let e=n.split(new RegExp(Gi,"i"));if(e.length<2)throw new Ar("Scheme");for(let t of e.
slice(1).reverse()){let r=N2(t);if(r)return r}throw new Ar("Damaged")}function N2(n){let e=n.replace(/[^\w-]/g,""),r=Vo.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),
s=r.subarray(0,-Qw);if(s.length>0&&!B2.includes(s[0]??0)&&bd(s)===e)throw new Ar("Version");let o=H2(r);if(!o||!(Gi+e).startsWith(zo(o)))return null;if(o.hints.length>O.hints||!o.hints.every(fn)||o.invites.
length>O.entries)throw new Ar("TooLarge");if(!tt(o.web??"",O.addressBytes))throw new Ar("TooLarge");return o}function H2(n){try{let e=new yn(n);if(n[0]===4)return{...Zw.read(e)[1],invites:[]};let[t,r]=Yw.
read(e),s=t===1?null:b.read(e);return{...r,last:s,web:t<3?null:me.read(e),pass:null}}catch{return null}}function U2(n){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(n)??[];return!e||n.length>O.addressBytes||Number(
t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function fn({addresses:n}){return n.length>=1&&n.length<=O.addresses&&n.every(U2)}var D2=7168;function Xo(n){return n.kind==="Loss"&&n.value.order===null}function Ks(n){return n.kind==="Loss"&&n.value.order?.value.overrules||null}function Mr(n){return n.kind==="Loss"&&n.value.order?.
value.settles||null}var e0=2;function Jo({group:n,lastStrong:e},t){return{version:zr,group:n,after:e,server:t,overrules:null,settles:null}}function ll(n){let e=n.provisions.standby,t=null;for(let r of n.
records){let s=r.kind==="Amendment"?r.amendment.value.change:null,o=r.kind==="Handoff"&&r.succession.value.order.value.server===e;s?.kind==="Standby"?t=s.value===e?t??r:null:(r.kind==="Loss"||o)&&(t=null)}
return!e||!t?null:{...Jo(n,e),version:e0,after:x.record(t)}}function kd(n,e){let t=n?.settles?.owner_keys.at(-1)??e.provisions.owner_key;return n?.overrules??{owner:n?.settles?.owner??e.owner,owner_key:t}}
function t0(n,e){if(y(e.kind!=="Genesis"&&e.kind!=="Later","Chain.Link"),e.kind==="Handoff")return F2(n,e);if(e.kind==="Loss")return K2(n,e);if(e.kind==="Amendment")return $2(n,e);let[{change:t,witness:r},
{provisions:s,current:o}]=[e,n],{owner:i}=t.value,a=()=>[rn(s.owner_key,x.ownerChange,t),[o.key,x.witness(t),r]];return{named:t.value,signatures:a,owner:i,provisions:{...s,owner_key:i}}}function F2({provisions:n,
tenures:e,current:t},{succession:r,release:s}){let{order:o,key:i}=r.value,{server:a,tenure:c}=o.value;y(c===e.length,"Chain.Link");let l=()=>[rn(n.owner_key,x.order,o),rn(a,x.succession,r),[t.key,x.release(
r),s]],f=n.standby===a?null:n.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,signatures:l,begins:u,provisions:{...n,standby:f}}}function j2({records:n},e){let t=null;for(let r of n){
if(r.kind==="Loss"&&t===e)return!0;let s=r.kind==="Amendment"?r.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===e}function q2(n,e,t){if(t.kind==="None")return null;let r=t.kind===
"Last"?n.records:n.records.slice(0,t.records),s=r.filter(({kind:c})=>c==="Genesis"||c==="Handoff"||c==="Loss").length,[o,i]=[n.tenures[s-1],r.at(-1)];y(o!==void 0&&i!==void 0&&(t.kind==="Last"||o.loss<
n.current.loss),"Chain.Link");let a={version:zr,group:n.group,previous:x.record(i),tenure:s,server:e};return[o.key,x.entrustment(a),t.kind==="Last"?t.value:t.signature]}function K2(n,e){let{provisions:t,
tenures:r,current:s}=n,{tenure:o,server:i,key:a,number:c,copied:l,order:f,entrustment:u}=e.value,h=q2(n,i,u),[{owner:d,owner_key:p},{overrules:m,settles:g}]=[kd(f?.value,n),{...f?.value}],w=c>s.loss&&
c<=n.records.length+D2;if(y(o===r.length&&w&&!(m&&g),"Chain.Link"),f){let L=f.value.version===e0&&!m&&!g?ll(n):Jo(n,i),I=x.lossOrder({...f.value,overrules:null,settles:null}),N=h!==null||j2(n,i)||r.some(
H=>H.server===i);y(N&&L?.server===i&&x.lossOrder(L)===I,"Chain.Link")}else y(t.has_standing_order&&!t.standby&&s.server===i,"Chain.Link");let v=()=>[rn(i,x.loss,e),f&&rn(p,x.lossOrder,f),h].filter(A=>A!==
null),k={server:i,key:a,loss:c,copied:l},E=t.has_standing_order&&(m?.has_standing_order??g?.keeps_standing_order??!0);return{named:e.value,signatures:v,begins:k,owner:d,provisions:{owner_key:p,has_standing_order:E,
standby:null}}}function $2({provisions:n,current:e},{amendment:t,consent:r,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?o.value:null;y(i===null==(r===null),"Chain.Link");let a=()=>[rn(n.owner_key,
x.amendment,t),[e.key,x.amendmentWitness([t,r]),s],...i===null||r===null?[]:[[i,x.consent(t),r]]];if(o.kind==="Later")return{named:t.value,signatures:a,provisions:n};let c={StandingOrder:"has_standing\
_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,signatures:a,provisions:{...n,[c]:o.value}}}function Rr(n){return n.flatMap(e=>e.kind==="Genesis"?x.charter(e.charter.value):e.kind==="Handoff"?x.order(e.succession.value.order.value):e.kind==="Owner"?x.ownerChange(e.change.value):e.kind==="Ame\
ndment"?x.amendment(e.amendment.value):e.kind==="Loss"&&e.value.order?x.lossOrder(e.value.order.value):[])}function fl(n){if(n.kind==="Genesis")return[n.charter.value.owner];if(n.kind==="Owner")return[
n.change.value.owner];let e=n.kind==="Amendment"?n.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:Ks(n)?.owner_key;return t?[t]:Mr(n)?.owner_keys??[]}function n0(n){return n.records.flatMap(
fl).filter((e,t,r)=>e!==r[t-1])}function ul(n,e){let[t,r]=[n0(n),n0(e)];return r.every((s,o)=>s===t[o])?t.slice(r.length):null}function Lr(n,e){let t=n.partsFrom(e),r=t!==null&&[n,e].some(o=>o.records[t]?.
kind==="Loss"),s=Rr(e.records).at(-1);return n.provisions.owner_key===e.provisions.owner_key||r&&ul(n,e)!==null||Rr(n.records).some(o=>o===s)}function Sd(n,e){let[t,r]=[n.contest(e),n.partsFrom(e)];if(t!==
"Undecided"||r===null)return t==="Longer"||t==="Wins";let s=r0(e,r)>r0(n,r);return n.provisions.owner_key===e.provisions.owner_key?s:Lr(e,n)||s&&!Lr(n,e)&&!o0(n,r)}function s0(n,e){return n.contest(e)===
"Undecided"&&(Sd(n,e)||Lr(n,e))}function o0(n,e){let t;return n.records.some((r,s)=>(t=fl(r).at(-1)??t,s>=e&&Mr(r)!==null&&t===n.provisions.owner_key))}function r0(n,e){let t=n.records.slice(e).filter(
c=>!Xo(c)),r=t.findLast(c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?x.record(c):Rr([c])),o=n.tenures.findLastIndex(({record:c})=>n.hashes.indexOf(c)<e),i=new Set(n.tenures.slice(
o).map(({server:c})=>c)).size>1;return[...[Number(o0(n,e)),r,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var i0=4;function a0(n,e){let t=e.flatMap(o=>{let i=n.partsFrom(o),a=Lr(o,n)&&!Lr(n,o)&&ul(o,n)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[r]=t.sort((o,i)=>i.keys.length-o.keys.length),s=r?.keys.
length?r.rival:n;return{left:W2(n,t),carried:G2(n,t,s),owner:s.owner,owner_keys:r?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Lr(s,o)||o.provisions.has_standing_order)}}function W2(n,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...Rr(i).reverse(),...Od(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
h0(n)/i0))}function G2(n,e,t){let r=Math.floor(hl(n)/i0);return e.flatMap(({rival:s,fork:o})=>{let i=re(M(St),s.records.slice(o)).length<=r/e.length,a=s.records.findLastIndex(l=>i||fl(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=re(M(St),s.records.slice(o,a+1));return c.length>r&&s.last!==t.last?[]:(r-=c.length,{shared:o,records:c})})}function c0(n,{left:e,carried:t,
owner:r,owner_keys:s},o){if(e.length>h0(n)||d0(t)>hl(n))return!1;let[i,a]=[t.map(o),s.at(-1)??n.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return r===n.
owner;let[c]=i;return c?.owner===r&&Lr(c,n)&&`${ul(c,n)}`==`${s}`}function l0(n,e,t){let r=Rr(e.records).at(-1);return!!r&&n.left.includes(r)&&(f0(n,r)||Lr(t(),e))}function f0({carried:n},e){let t=n.flatMap(
Vi);return Rr(t).includes(e)||Od(t).some(r=>f0(r,e))}function Vi(n){return Ce(M(St),n.records)}function Ed(n,e){let t=r=>u0([r]).some(s=>Vi(s).some(o=>x.record(o)===e||t(o)));return n!==null&&(n.has(e)||
n.records.some(t))}function u0(n){return n.flatMap(e=>Ks(e)??Mr(e)?.carried??[])}function hl({records:n}){return O.overruledBytes-d0(u0(n))}function h0({records:n}){return O.leftOrders-Od(n).reduce((e,t)=>e+
t.left.length,0)}function d0(n){return n.reduce((e,t)=>e+t.records.length,0)}function Od(n){return n.flatMap(e=>Mr(e)??[])}function p0(n){return n}var Ad=2,Rn=class n{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,r,s,o,i,a){this.group=e,this.records=t,this.owner=r,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){y(t.length<=O.records,"Chain.TooLong");let r=[];return n.begin(e,t[0],r).extend(t.slice(1),r)}static begin(e,t,r){y(t?.kind==="Genesis"&&x.record(t)===e,"Chain.Genesis");let{charter:s,
key:o,signature:i}=t,{version:a,owner:c,server:l}=s.value,f={owner_key:c,has_standing_order:a===Ad,standby:null};y(a===zr||f.has_standing_order,"Chain.Version");let u={number:0,server:l,key:o,owner:c,
record:e,loss:0,copied:null};return r.push(()=>[rn(c,x.charter,s),[l,x.founding([s,o]),i]]),new n(e,[t],c,f,[u],u,[e])}static claimsIn(e,t,{skipped:r,records:s}){y(r+s.length<=O.records,"Chain.TooLong");
let o=[],i=t??n.begin(e,s[0],o);return s.slice(i.records.length-r).reduce((a,c)=>a.link(c,o),i),o.flatMap(a=>a())}static merge(e,t,{skipped:r,records:s}){return y(r<=(t?.records.length??0),"Chain.Link"),
t?(y(r+s.length<=O.records,"Chain.TooLong"),y(t.fork({skipped:r,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-r),[])):n.verify(e,s)}get last(){return this.hashes.at(-1)??this.
group}has(e){return this.hashes.includes(e)}continues(e){return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??
this.current;return Number.parseInt(e.record.slice(0,8),16)}followedBy(e){try{return n.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Ee||t instanceof ut)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let r=e.records.slice(t-e.skipped),[s,o]=[this.records[t],r[0]],i=this.upTo(t),a=i.followedBy(r);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=re(Jr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
partsFrom(e);if(t===null)return e.records.length>this.records.length?"Longer":"Known";let[r,s]=[this,e].map(i=>i.records.slice(t).every(Xo));if(!r&&e.overrules(this,t))return"Wins";if(!r)return s||this.
overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((r,s)=>r!==(e.hashes[s]??r));return t<
0?null:t}get lastStrong(){return this.hashes[this.records.map(Xo).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:r}=e,s=(o,i)=>{let a=i>=t&&Mr(o);return a&&l0(a,e,()=>this.upTo(i+1))};return m0(
this.records.slice(t)).some(o=>x.record(o)===r)||this.records.some(s)}admitsOverruling(e){let t=e.records.length<=hl(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===
e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Xo)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,r]=[e.shared,Vi(e)];return t>
0&&this.fork({skipped:t,records:r})===t?this.upTo(t).followedBy(r):null}catch(t){if(t instanceof Ee||t instanceof ut)return null;throw t}}fork({skipped:e,records:t}){let r=this.hashes.slice(e,e+t.length),
s=t.slice(0,r.length).findIndex((o,i)=>x.record(o)!==r[i]);return s<0?null:e+s}upTo(e){let t=n.begin(this.group,this.records[0],[]);return this.records.slice(1,e).reduce((r,s)=>r.link(s,[]),t)}extend(e,t){
let r=e.findIndex(o=>qh(o).some(Jn))+1||e.length,s=e.slice(0,r).reduce((o,i)=>{let a=Ks(i);y(!a||o.admitsOverruling(a),"Chain.Link");let c=Mr(i);return y(!c||c0(o,c,l=>o.carriedRival(l)),"Chain.Link"),
o.link(i,t)},this);return y(t.every(o=>o().every(i=>Dn(...i))),"Chain.Signature"),On(e.slice(0,r).flatMap(qh)),s}link(e,t){let{named:r,signatures:s,begins:o,owner:i=this.owner,provisions:a}=t0(this,e);
y(r.group===this.group&&r.previous===this.last,"Chain.Link"),y(r.version===zr,"Chain.Version"),t.push(s);let c=x.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,f=o?[...this.
tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new n(this.group,u,i,a,f,l,h)}};function m0(n){return n.flatMap(t=>Ks(t)??[]).map(Vi).flatMap(t=>[...t,...m0(t)])}function Yo(n){
let{hint:e,name:t,web:r}=n.value;return fn(e)&&tt(t,O.labelBytes)&&tt(r??"",O.addressBytes)&&Dn(...Md(n))?n:null}function Md(n){return rn(n.value.hint.server,x.card,n)}var os={request:500,tail:2e3},is=[3e4,6e4],Rd=[6e4,12e4],as=5e3,pl=[1500,2e3],zi=6e4,Ld=5e3,ml=5e3;function jn(n){return 2e3<<Math.min(n,3)}function Cd(n,e=as){return Math.min(20*2**Math.max(n-1,0),e)}
function Xi(n,e){return Math.floor(n*e/65536)}var dl=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,r){this.now=e,this.random=t,this.group=r}decide(e){this.decisions.push([this.group,e])}hasCome(e){
return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Xi(t-e,this.random)}afterBackoff(e,t){let r=Cd(e,t),s=Math.max(r-as*4/5,0);return this.after([s,r-s])}};var g0=3,V2=1e3,z2=6e4;function X2(n,e,t){let r=n<g0?0:V2/2<<Math.min(n-g0,e==="Sole"?2:4);return r+Xi(r,t)}var gl=class{reliance;due=0;spent=0;constructor(e){this.reliance=e}spend(e,t){this.spent=e-this.
due>z2?1:this.spent+1,this.due=e+X2(this.spent,this.reliance,t)}refund(e){[this.spent,this.due]=[Math.max(this.spent-1,0),e]}refill(){[this.spent,this.due]=[0,0]}};function w0(n){if(n.kind==="Chain")return{group:n.group,is_joining:!0};let e=n.kind==="ViaHome"&&n.request.kind==="Ask"?n.request.ask:null,t=(n.kind==="Ask"?n.value:e)?.value;if(t?.operation.kind!=="O\
pen")return null;let{joins:r,wants:s,tail:o}=t.operation;return t.via===null&&r.length+s.length===0&&o===null?null:{group:n.kind==="ViaHome"&&n.lookup.value.hints[0]?.server!==t.via?null:t.group,is_joining:r.
length>0}}function y0(n,e){return`c${e}${x.crowd({salt:e,...n}).slice(0,8)}`}var Td=2**31-1;function xt(n,e){return Ln(new Promise(()=>{}),n,e).then(()=>{})}function Ln(n,e,t){return new Promise((r,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(r),Math.min(Math.max(e,0),Td),null);t.addEventListener("abort",i),n.then(o(r),o(s)),t.aborted&&i()})}async function ht(n,e,t){t.throwIfAborted();let r=new AbortController;try{
return await Ln(Promise.race(n(r.signal)),e,t)}finally{r.abort()}}function F(){return new AbortController().signal}function $s(n,e){return Cd(n,e)*Math.random()}function wl(n,e){return xt($s(n,3e4),e).
catch(()=>{})}async function yl(n,e,t){for(let r=-1/0;n()>r;){r=n();for(let s of[r-performance.now(),e(),0])n()<=r&&await xt(s,t)}}var Id={first:350,margin:100,page:1e4},cs=O.statusPeriodMs*1.5,xl=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Id.page-cs:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Id.margin):Id.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:r,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(r*7+t)/8,variation:(s*3+Math.
abs(r-t))/4}}},vl=class{path;dueAt;budget;own=new AbortController;address;outcome;isLate=!1;wasTaken=!1;wasDropped=!1;byteBefore;constructor(e,t,r,s,o,i){this.path=e,this.dueAt=o,this.budget=i;let{own:a}=this;
this.address=r.address,this.byteBefore=e.lastBytes.get(r.address),e.open.add(this),a.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>a.abort(s.signal.reason),
{signal:a.signal}),this.outcome=this.run(t,{...r,signal:a.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:r,isInterim:s}){
let[{path:o,address:i},a]=[this,performance.now()],c=h=>{o.sample(h),this.wasTaken=!0,this.dueAt=Math.max(this.dueAt,performance.now()+2*h+O.firstStatusMs)},[l,f,u]=[0,!1,0];try{let h=lw(e.call({...t,
connected:c}),p=>{l++===0&&t.lane==="live"&&o.sample(performance.now()-a),o.lastBytes.set(i,{at:performance.now()}),f||r?.(Math.max(p-u,0)),u=Math.max(u-p,0)}),d=async(p,m,g)=>{let w=performance.now()+
p+cs-O.statusPeriodMs,v=()=>Math.max(w,this.heardAt+cs),k=async A=>{for(let L=-1;L!==l;await g(A))await ht(I=>[yl(v,()=>o.timeoutMs(),I),m(I)],1/0,A),L=l},E=await ht(A=>[h.next(),k(A)],1/0,t.signal);if(!E)
throw new Error("the tail fell silent");return E.value??null};for(let p=0;;p++){let{value:m}=await h.next();if(t.signal.throwIfAborted(),!m)throw new Error("the response had no answer");if(m.kind==="P\
roblem"&&m.value.kind==="Unavailable")throw Do(m.value);if((m.kind!=="Status"||p>0)&&this.budget.refill(),m.kind==="Status"&&(u+=4+re(gc,m).length),f=!s?.(m,i)&&m.kind!=="Status",f)return{address:i,first:m,
next:d}}}catch(h){return this.wasDropped=t.signal.aborted,this.own.abort(),new nt(i,h,l>0)}}};var x0={bytesPerSecond:16e3,mostSeconds:4},J2=256,Zo=class extends Error{},bl=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let r=t.filter(a=>a.server===
e),s=[...new Set(r.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=J2&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ji(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}refillBudgets(){for(let e of this.links.values())e.refillBudget()}},Ji=class n{transport;server;addresses;isCrowded;path=new xl;order=[];preferred=0;budget;dialled=new Set;constructor(e,t,r,s=!1){
this.transport=e,this.server=t,this.addresses=r,this.isCrowded=s,this.budget=new gl(s?"Spare":"Sole");let o=Math.floor(Math.random()*4294967295);for(let i=[...r];i.length>0;)i.push(...i.splice(0,o%i.length)),
o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new n(this.transport,this.server,[e])}isInLine(e=this.addresses){return e.some(t=>(this.transport.inLineUntil?.(this.server,t)??
0)>0)}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.dialled.delete(t),this.transport.disconnect?.(this.
server,t)}refillBudget(){this.budget.refill()}async call(e,t){let r=t.wanted?[re(oe(pt,ct),[kc,re(sg,t.wanted)])]:[],s=Mt(Uint8Array.of(xi),re(ng,e),...r),[o,i]=[new Set,w0(e)],a=i?()=>y0(i,jt(8)):void 0,
c=async f=>{for(let u=performance.now()+v0(s);;u=performance.now())await this.untilSilent(o,()=>u+cs,t,f),t.silent?.()},l=async f=>{for(;;)await xt(2*O.statusPeriodMs,f),this.isInLine([...o].map(({address:u})=>u))&&
t.inLine?.()};try{return await ht(u=>[this.ask({body:s,mark:a},o,t,u),c(u),l(u)],1/0,t.signal)}finally{for(let f of o)f.own.abort(),t.isErrand&&f.heardAt<0&&this.avoid(f.address)}}async ask({body:e,mark:t},r,s,o){
let[{path:i,server:a},{lane:c="live",isErrand:l,isUrgent:f}]=[this,s],u=new Map;for(let h=0,d=0;;){let m=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].filter(A=>!u.has(A)&&
![...r].some(({address:L})=>L===A)),g=this.budget.due-performance.now(),w=m.find(A=>g<=0||this.dialled.has(A)),v;if(w!==void 0){let A=((i.rtt?O.firstStatusMs:0)+i.timeoutMs())*2**Math.min(h,2),L=l?1/0:
this.isCrowded&&!f||c==="history"?cs:A-i.timeoutMs(),I=performance.now()+v0(e)+L,N=new vl(i,this.transport,{server:a,address:w,lane:c,body:e,mark:t},s,I,this.budget);this.payFor(N),r.add(N),v=N}else if(r.
size>0)u.clear(),v={dueAt:performance.now()+$s(++d,2*O.statusPeriodMs),isLate:!1};else{let A=[...u.values()].every(I=>!I.wasHeard),L=u.size===0||A&&g<=O.statusPeriodMs;if(m.length===0||!L)throw new se(
[...u.values()]);await xt(Math.min(Math.ceil(g),O.firstStatusMs),o);continue}let k=A=>this.untilSilent(r,()=>v.dueAt,s,A),E=await ht(A=>[...[...r].map(L=>L.outcome.then(()=>L)),k(A)],1/0,o);if(E){let A=await E.
outcome;if(r.delete(E),!(A instanceof nt))return this.win(A,r);this.avoid(E.address),u.set(E.address,A);let L=A.cause instanceof Ho&&r.size===0;if(l&&A.wasHeard||L||A.cause instanceof Gc)throw new se(
[...u.values()])}else w!==void 0&&([v.isLate,h]=[!0,h+1],this.avoid(w))}}payFor(e){let[{address:t,outcome:r},s,o]=[e,performance.now(),!this.dialled.has(e.address)];o&&this.budget.spend(s,Math.floor(Math.
random()*65536)),this.dialled.add(t),r.then(i=>{if(!(i instanceof nt))return;let a=performance.now();!e.wasDropped&&!ot(i.cause,"Unavailable")&&this.dialled.delete(t);let c=!e.wasDropped&&(e.wasTaken||
i.wasHeard);o&&!c&&a-s<cs+this.path.timeoutMs()&&this.budget.refund(a)})}untilSilent(e,t,{lane:r},s){let o=({address:a,heardAt:c})=>Math.max(c+cs,this.transport.inLineUntil?.(this.server,a)??0);return yl(
()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(r),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:r,address:s,isLate:o,heardAt:i}of t){r.abort();for(let a of this.path.
open)o&&i<0&&a.address===s&&a.own.abort(new Zo);this.disconnect([s])}return e}};function v0({length:n}){return Math.min(Math.floor(n/x0.bytesPerSecond),x0.mostSeconds)*1e3}function kl(n){if(n.kind==="\
Problem")throw Do(n.value);return n}async function un(n,e,t,r,s=0){let o="Silent",i=()=>{o="Waiting"};try{let a=async l=>(await xt(e,l),s>e&&r?.isInLine()&&await xt(s-e,l),!1);return await ht(l=>[n({signal:l,
isErrand:!0,heard:i}).then(()=>!0),a(l)],1/0,t)?{outcome:"Answered",errors:[]}:(r?.isInLine()&&i(),{outcome:o,errors:[new nt(`${r?.addresses}`,"no answer")]})}catch(a){let c=a instanceof se?a.errors:[
new nt(`${r?.addresses}`,a)];return{outcome:c.some(({cause:f})=>ot(f,"Busy")||ot(f,"Unavailable"))?"Waiting":"Failed",errors:c}}}var Sl=2n**40n-1n,b0=2n**28n;function Qo(n){return n&Sl}function Zt(n){return Number(n>>40n)}function Ot(n){return BigInt(n.loss)<<40n}function Nt(n,e){let t=n.findLast(r=>r.position<=e);return t&&hn(
t.position)===hn(e)?t.index+(e-t.position):Qo(e)}function Cr(n,e,t){return k0(n,Ot(e),t)}function k0(n,e,t){let r=n.findLast(s=>s.index<=t);return r&&hn(r.position)===e?r.position+(t-r.index):e+t}function S0(n,e,t,r){
return n.length<Zu&&E0(Cr(n,e,t),r)}function E0(n,e){return hn(n)===hn(e)&&b0<=e-n&&e-n<3n*b0}var hn=n=>n-Qo(n),_d=n=>n.every((e,t)=>e>(n[t-1]??-1n)),ar=class n{losses;base;jumps;static PLAIN=new n([],
0n);constructor(e,t,r=[]){this.losses=e,this.base=t,this.jumps=r}fits(e){let[{losses:t,base:r,jumps:s},o]=[this,this.runs()],i=({start:a},c)=>{let l=o[c]?.end??0n;return E0(l,a)||hn(l)<hn(a)&&t.includes(
l)};return _d([...t.map(hn),r])&&_d(s.map(({position:a})=>a))&&o.length===1+t.length+s.length&&_d([...o.map(({index:a})=>a),e])&&o.slice(1).every(i)}get isPlain(){return this.base===0n&&this.jumps.length===
0}continues({base:e,losses:t,jumps:r}){return this.base===e&&`${this.losses}`==`${t}`&&r.every(({index:s,position:o},i)=>this.jumps[i]?.index===s&&this.jumps[i].position===o)}before(e){let t=this.jumps.
filter(r=>r.index<e||r.position<this.base);return new n(this.losses,this.base,t)}runs(){let{losses:e,jumps:t}=this,r=[...e.map(hn),this.base].flatMap((s,o)=>{let i=Nt(t,e[o-1]??0n);return[{index:i,position:s+
i},...t.filter(({position:a})=>hn(a)===s)]});return r.map(({index:s,position:o},i)=>{let a=r[i+1];return{index:s,start:o,end:a?o+(a.index-s):this.base+Sl}})}position(e){if(e>Sl)return BigInt(e);let{losses:t,
jumps:r}=this;return k0(r,hn(t.find(s=>e<Nt(r,s))??this.base),e)}index(e){let t=this.runs().find(({end:r})=>e<r);return t?t.index+(e>t.start?e-t.start:0n):BigInt(e)}has(e){return this.runs().some(({start:t,
end:r})=>t<=e&&e<r)}survivors({start:e,end:t}){return this.runs().map(r=>({start:r.start>e?r.start:e,end:r.end<t?r.end:t})).filter(r=>r.start<r.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let r=this.runs().map((i,a,c)=>({start:i.end,end:c[a+1]?.start??0n})).filter(({start:i})=>i<this.base);if(e===t&&hn(t)<=this.base)
return r.filter(i=>i.end>e);let[s,o]=[r.at(-1)?.end??0n,t|Sl];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[...this.runs(),...e.runs()].map(({index:r})=>r).sort((r,s)=>Number(r-s)).
find(r=>this.position(r)!==e.position(r))??null}broughtBack(e){let t=e.parting(this);if(t===null||e.continues(this)||e.runs().every(o=>o.index<t))return null;let[r,s]=[e.position(t),this.position(t)];
return hn(s)>e.base?null:s>r?e.position(t):s}};function El(n,e){let t=e?er(e.content):"Message";if(t!=="Message"&&t!=="Purge")return n;let r=t==="Purge"&&e&&e.version>=ft;return BigInt.asUintN(64,n+1n+(r?1n<<40n:0n))}function ei(n){return BigInt.asUintN(
40,n)}function Ws(n){return ei(n)-(n>>40n)}function Ol(n){return 1n<<BigInt(n)}function O0({level:n,start:e}){return e+Ol(n)}function Y2(n,e){let t=[];for(let r=n;r<e;){let s=0;for(;r%Ol(s+1)===0n&&r+Ol(s+1)<=e;)s++;t.push({level:s,start:r}),r+=
Ol(s)}return t}var cr=class n{peaks;static EMPTY=new n([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?O0(e):0n}root(){let e=ce;for(let t of this.peaks)e=t.root??=x.treeRoot(
[e,t.hash]);return e}push(e,t=0){let r=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=r.at(-1);o?.level===s.level;o=r.at(-1))r.pop(),s={level:o.level+1,start:o.start,hash:x.treeNode([o.hash,
s.hash])};return new n([...r,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let r=Y2(this.size,e);return r.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,r[i]?.level),this)}descendsFrom(e,t){
let r=this.peaks.map(O0).find(o=>o>=e.size);return(r===void 0?null:e.fill(r,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function A0(n,e,{position:t,peaks:r,...s}){let o=cr.EMPTY.fill(t,r);return y(o,"Link.Peaks"),{group:n,stream:e,tree:o,...s}}function Yi(n){return{stream:n.stream,position:n.tree.size-1n,id:n.previous}}
function vt(n){return{stream:n.stream,position:n.position,id:x.commit(n)}}function Cn(n,e){return n.stream===e?.stream&&n.position===e.position&&n.id===e.id}function Al(n,{header:e,peaks:t,closing:r},s){
if(n.position>=s.tree.size-1n||!Cn(vt(e),n))return!1;let o=cr.EMPTY.fill(n.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(n.id),r)}function Gs(n){return n.tenure+(n.class==="Seal"?1:
0)}function M0(n,e,t,r){let{stream:s,messages:o,time:i}=e,a=x.commit(e);return{group:n,stream:s,tree:t.push(a),previous:a,roots:r,messages:o,tenure:Gs(e),time:i}}function Bd(n,e,t,r){return y(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),y(x.state(r)===e.state,"Link.Roots"),M0(n,e,t,r)}function R0(n,{positions:e,subtrees:t,last:r,changes:s}){let o=e.start===n.tree.size?n.tree.fill(e.end-1n,t):
null;y(o,"Link.Peaks");let i=s.reduce(C0,n.roots);return r.kind==="Id"?{...n,tree:o.push(r.value),previous:r.value,roots:i}:(y(r.value.time>=n.time,"Link.Time"),Bd(n.group,r.value,o,i))}function L0(n,e){
y(e.time>=n.time,"Link.Time");let{group:t,stream:r,tree:s}=n,o=e.kind!=="Withheld";y(!o||br(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?er(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>te(
r)&&(h==="Citation"||h==="Extensions");y(i!=="Message"||a.every(c),"Link.Roots");let l=Q2(n.roots,a),f=o?sn(t,r,e.entry):ce,u={stream:r,position:s.size,previous:n.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:n.tenure,time:e.time,class:i,messages:El(n.messages,o?e.entry:null),state:x.state(l),author:o?Lt(e.entry):e.author,entry:o?x.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:M0(t,u,s,l)}}var Z2=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions","Timeouts","Preview"];function Q2(n,e){let t=n,r=-1;for(let s of e){let o=Z2.
indexOf(s.kind),i=C0(t,s);y(o>r&&x.state(i)!==x.state(t),"Link.Roots"),[t,r]=[i,o]}return y(t.citation>=n.citation&&t.members<xo,"Link.Roots"),t}function C0(n,e){switch(e.kind){case"Settings":return{...n,
settings:e.value};case"Roster":return{...n,roster:e.root,members:e.members};case"Bans":return{...n,bans:e.value};case"Invites":return{...n,invites:e.value};case"Channels":return{...n,channels:e.value};case"\
Citation":return{...n,citation:e.value};case"Extensions":return{...n,extensions:e.value};case"Timeouts":return{...n,timeouts:e.value};case"Preview":return{...n,preview:e.value}}}function Ml(n,e,t=x.statement){let r=n.tenures[e.value.tenure];return y(r,"Tenure"),y(e.value.group===n.group&&Io(r.key,t,e),"Signature"),e}function Rl(n,e){let t=n.tenures[e.value.tenure]?.key,r=t&&e.
value.heads.length>1&&Io(t,x.flatStatement,e);return Ml(n,e,r?x.flatStatement:x.statement)}function dn(n,e,t){y(t.value.tenure===n.current.number,"Tenure");let r=Ml(n,t);return y(r.value.request===e,"\
OtherRequest"),On(Uc(r.value)),r}var eS=5;function T0(n,{tenure:e,time:t,signature:r},s){let o={group:n.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===n.current.
number&&Math.abs(t-s)<=eS&&Io(n.current.key,x.statement,{value:o,signature:r})}function I0(n,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:r})=>r==="Joined")?!1:(dn(n,x.ask(e),t.
value),!0)}function Ll(n){let e=_t(n),t=e.at(-1);return t?.kind==="Offsets"?{verdicts:e.slice(0,-1),offsets:t.value}:{verdicts:e,offsets:e.map(()=>0n)}}function _0(n,e){let{verdicts:t,offsets:r}=Ll(n);
return r[t.findIndex(s=>s.kind==="Committed"&&vt(s.value).id===e)]??0n}function B0(n,e,t){y(t.kind==="Verdicts","Shape");let r=dn(n,x.submit(e),t.value),{verdicts:s,offsets:o}=Ll(r);y(s.length===e.entries.
length&&o.length===s.length,"Shape");let i=e.entries.map((a,c)=>{let l=s[c];if(l?.kind==="Refused")return wr(l.value);y(l?.kind==="Committed","Shape");let f=l.value;y(f.stream===a.stream&&f.entry===rw(
n.group,a),"Receipt"),y(f.class===er(a.entry.content)&&f.author===Lt(a.entry),"Receipt"),y(!N0(f)||a.entry.content.kind==="Decline","Receipt");let u=n.tenures[f.tenure],h=BigInt(f.position)+(o[c]??0n);
return y(u&&Qo(h)===h,"Receipt"),{...vt(f),position:Ot(u)+h,index:f.position}});return{statement:r,results:i}}function ls(n,e,t){y(t.kind==="Verdicts","Shape");let r=dn(n,x.ask(e),t.value),[{heads:s},
o]=[r.value,_t(r)];return y(s.length===0&&o.length===1,"Shape"),{statement:r,verdict:o[0]}}function Cl(n,e,t){let{statement:r,verdict:s}=ls(n,e,t);return y(s?.kind==="Refused"||s?.kind==="Handoff","Sh\
ape"),{statement:r,verdict:s}}function ti(n,e,t){y(t.kind==="Verdicts","Shape");let r=dn(n,x.ask(e),t.value);return y(_t(r).length===0,"Shape"),{statement:r}}function Pd(n,e=[]){return{kind:"Check",held:x.
heldHeads(n.map(({id:t})=>t).sort()),channels:e.toSorted()}}function P0(n,e,t,r){y(r.kind==="Verdicts","Shape");let s=dn(n,x.ask(e),r.value),[{heads:o},i,{operation:a}]=[s.value,_t(s),e];return i.length===
0?{statement:s,heads:o}:(y(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),y(a.kind==="Check"&&a.held===Pd(t).held,"Shape"),{statement:s,heads:t})}function N0({state:n}){return n===ce}function Zi({
verdicts:n}){return n.flatMap(e=>e.kind==="Committed"&&!N0(e.value)?[e.value]:[])}function Tn({value:n}){return[...n.heads,...Zi(n).map(e=>vt(e))]}var H0=32,tS=200n,Tr=2n**64n-1n,Qi=S({stream:b,position:j,id:b,tenure:C}),Tl=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:r,isOwn:s})=>s&&r===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:r})=>r!==e.id);this.streams.set(e.stream,[...t,e].sort((r,s)=>Number(r.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:r}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===r&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-O.entries))}remove(e,t){let r=this.
of(e).filter(s=>!t(s));if(r.length>0)this.streams.set(e,r);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Tr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,r){return this.of(e).filter(({position:s})=>t<=s&&s<r)}oldestWindow(e,t,r){
let s=this.within(e,t,r).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+tS);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var U0=4096,nS=S({record:b,position:j}),D0=S({losses:M(j),base:j}),Nd={read(n){let{losses:e,base:t}=D0.read(n);return{losses:e,base:t&~1n,jumps:t&1n?Ja.read(n):[]}},write(n,{losses:e,base:t,jumps:r}){
D0.write(n,{losses:e,base:t+BigInt(r.length>0)}),r.length>0&&Ja.write(n,r)}},Hd=({losses:n,base:e,jumps:t})=>new ar(n,e,t),F0=S({numberings:M(oe(b,Nd)),aside:M(oe(nS,Qi))});function j0(n,e){return(n.current.
loss>0||e.current.loss>0)&&!e.continues(n.current.record)}var Il=class{numberings=new Map;undone=new Map;numbered=new Map;aside=[];numbering(e){return this.numberings.get(e)??ar.PLAIN}indexOf(e,t){return Nt(
this.numbering(e).jumps,t)}positionOf(e,{stream:t,position:r}){return Cr(this.numbering(t).jumps,e,r)}setAside(e,t,r){for(let[s,o]of[...t,...r].entries()){let[i,a]=[e.tenures[o.tenure],o.statement?_0(
o.statement,o.id):0n];if(!i)continue;let c=s<t.length?this.positionOf(i,o):Ot(i)+o.position+a;this.aside.push([{record:i.record,position:c},o])}this.aside=this.aside.slice(-U0)}follow(e,{tip:t,numbering:r}){
let[{stream:s},o]=[t,this.numbering(t.stream)];this.numbered.set(s,t.roots.settings);let i=o.continues(r)&&(o.parting(r)??t.tree.size)>=t.tree.size,a=this.aside.filter(([c,l])=>l.stream===s&&rS(c,e,r));
return a.length>0&&(this.aside=this.aside.filter(c=>!a.includes(c))),{survivors:a.map(([,c])=>c),rewind:i?null:this.renumber(s,r)}}followJump(e,t){t.continues(this.numbering(e))&&this.renumber(e,t)}renumber(e,t){
let r=this.numbering(e);t.isPlain?this.numberings.delete(e):this.numberings.set(e,t);let s=r.continues(t)?r.jumps[t.jumps.length]:void 0;return s?(this.undone.set(`${e} ${s.position}`,t.position(s.index)),
t.position(s.index)):t.broughtBack(r)}giveUp(e,t){return this.renumber(e,this.numbering(e).before(t)),this.numbering(e).position(t)}saved(){return{numberings:[...this.numberings],aside:this.aside}}merge(e,{
numberings:t,aside:r}){let s=new Map(t.map(([c,l])=>[c,Hd(l)])),o={ours:new Map,theirs:new Map},i=e&&Ot(e.current);for(let c of new Set([...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(
c),s.get(c)??ar.PLAIN],u=f.continues(l)?f.jumps[l.jumps.length]:void 0,h=u&&this.undone.get(`${c} ${u.position}`);if(h!==void 0){o.theirs.set(c,h);continue}let d=f.continues(l)||l.base!==i&&(f.base===
i||f.base>l.base),p=d?this.renumber(c,f):l.broughtBack(f);p!==null&&o[d?"ours":"theirs"].set(c,p)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...r.filter(([,{id:c}])=>!a.
has(c))].slice(-U0),o}};function rS({record:n,position:e},t,r){return t.has(n)&&r.has(e)}var ea=5e3,sS=2e3,ni=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;invite=null;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,r=()=>!1){
this.user=e,this.group=t,this.isServedAfter=r}want({tenure:e,last:t=null,web:r=null}){this.web=r,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!Ed(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let r=new Map([...t,...this.hints].map(s=>[Ud(s),s]));this.hints=[...r.values()].slice(0,O.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let r=this.chain?.rival(e);if(!r)return this.take(this.merged(e),e.card);let s=this.chain?.contest(r.chain);if(s==="Wins")return this.take(r.chain,e.card);if(s==="Loses"){if(!this.
chain||!this.wanted||!r.chain.has(this.wanted))throw new nr;return[this.wanted,this.leastTenure]=[null,0],this.take(this.chain,null)}if(this.evidence=r.evidence??this.evidence,(this.wanted&&Ed(r.chain,
this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(r.signer.number))return this.take(r.chain,e.card);throw this.wanted&&e.card&&fn(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),
new Sr(r.evidence)}merged(e){try{return Rn.merge(this.group,this.chain,e)}catch(t){let r=t instanceof Ee&&["Chain.Link","Chain.Conflict"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||
(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw r&&o?new Error("its chain continues another branch"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.
last);let r=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&j0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();
let{server:o}=e.current;if(r&&r.server!==o&&this.expect(0,[r]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Yo(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){
let{homeHint:e}=this.user;return!e||this.hints.some(t=>Ud(t)===Ud(e))?this.hints:[...this.hints.slice(0,O.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.
hints]}get held(){return this.wanted?{known:0,last:this.wanted}:{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,r=[...this.card?[this.card.value.hint]:
[],...this.hints].slice(0,O.hints),{group:s,tenure:o}=this,{held:i}=this,a={user:t.public,home:e,group:s,...i,tenure:o,hints:r,certificate:t.credential},c=x.lookup(a);return this.signedLookup?.digest!==
c&&(this.signedLookup={digest:c,lookup:t.signed(x.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let r of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(
r);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw js(t)}searchLinks(){let e=this.user.links.to(ce,[{server:ce,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[
e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let r=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:
{kind:"Chain",group:this.group,...this.held},s=kl((await e.call(r,t)).first);y(s.kind==="Chain","Shape");let o=this.chain?.rival(s.value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.
chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new nr}async show(e){let t={kind:"Witness",group:this.group,chain:this.
known,statement:null};await un(({signal:r})=>e.call(t,{signal:r}),sS,F())}async askOnce(e){let t=Math.min(ea,this.user.timeLimitMs),{errors:r}=await un(({signal:s})=>this.ask(e,{signal:s}),t,F(),e);return e!==
this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),r}};function Ud({server:n,addresses:e}){return`${n}@${e}`}function ri(n,e){let{joined:t,floor:r,demoted:s,naming:o}=n;return{...n,joined:e.position(t),floor:e.position(r),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function oS(n,e){
let{origin:t}=n;return{...n,origin:t&&{...t,position:e.position(t.position)}}}function iS(n,e){let t=n.naming&&{...n.naming,position:e.position(n.naming.position)};return{...n,naming:t,created:e.position(
n.created)}}var q0={Roster:ri,Bans:(n,e)=>e.position(n),Invites:oS,Channels:iS,Timeouts:n=>n};function K0(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,ls(n,e,t)];y(r.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,r.from+BigInt(O.ownSlots)];return y(i.every(([c],l)=>c>(i[l-1]?.[0]??
r.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function $0(n,e,t){y(t.kind==="Verdicts","Shape");let r=dn(n,x.ask(e),t.value),[{heads:s},o]=[r.value,_t(r)];y(e.operation.kind==="Preview"&&o.length===1&&o[0]?.kind==="Preview","Shape");let{header:i,
texts:a,...c}=o[0].value;y(s.length===1&&Cn(vt(i),s[0])&&i.stream===e.group,"Head"),y(i.tenure+ +(i.class==="Seal")===n.current.number,"Tenure");let l=([h,d])=>d?jc(h,d):[h,null],f=x.preview([l(a[0]),
l(a[1])]),u=a.every(([,h])=>h?.kind!=="Hash");return y(u&&Eh({...c,preview:f})===i.state,"Settings"),{statement:r,name:a[0][0],topic:a[1][0],members:c.members}}function Dd({reader:n,requester:e},t){return[...n.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function ta(n,e,t){let{directory:r,reader:s}=n,o=r.chain?.rival(e),i=o&&r.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void r.learn(e);if(r.evidence=o.evidence,!t)return;let a=o.evidence?Dd(n,o.signer.number):[];r.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Ge(o.evidence)}var fs=2n**64n-1n;function it(n){return{kind:"Before",end:fs,count:n}}function W0(n){return{kind:"MessagesBefore",start:0n,end:fs,count:n}}function Vs({kind:n}){return n==="From"||n==="MessagesFrom"}function na({
kind:n}){return n==="MessagesFrom"||n==="MessagesBefore"}function G0({kind:n}){return n==="MessagesBefore"}function Fd(n,e){let t="start"in n?{...n,start:e(n.start)}:n;return"end"in t?{...t,end:e(t.end)}:
t}function zs(n,e,t){let r=a=>a<e?e:a>t?t:a,[s,o]=[Fd(n,r),BigInt(Math.min(n.count,O.slots))];if(s.kind==="From")return{start:s.start,end:r(s.start+o)};if(s.kind==="Before")return{start:r(s.end-o),end:s.
end};let i=Vs(n)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function V0(n,e,t){let r=Math.min(n.count,O.slots);return e-t>=r+O.pageOthers?0:Math.max(r-t,0)}var Ir=120;function ra({kind:n}){return n==="Message"?n:["Ban","Kick","Purge","Retract","Revoke"].includes(n)?"Removal":"Other"}function _l(n){return ra(n)!=="Removal"&&!["Join","Accept","SetHome"].includes(
n.kind)}function Bl(n){return!on(n)&&!an(n)&&n.kind!=="Create"}function In({content:n,annex:e}){return on(n)||n.kind==="Create"?null:e.turn}var lr=0;function z0(n,e){return n==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(n)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(n)?"Keep":n==="DeadlineTooFar"||n==="WrongTurn"?"\
Sign":"Fail"}function Pl(n){return!["DeadlinePassed","NotMember","Unsettled"].includes(n)}function X0(n,e){return e>1?"Split":n==="Length"||n==="Circles"?"Fail":"Keep"}var J0=["Lost","Doubtful","Unsee\
n","Kept"];function Y0(n,e,t){return!n||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function sa(n,e){return e!==null&&String(re(Nn,n))===String(re(Nn,e))}function Z0(n,e,t){return e<=n?"Keep":t?"Sign":
"Fail"}function Q0(n){let e=n.findIndex(([t,r])=>t!==n[0]?.[0]||r!==n[0][1]);return e<0?n.length:e}function ey(n,e){return(Number(n.isDiscarded)-Number(e.isDiscarded)||n.signings-e.signings||n.changes-
e.changes)>0}var aS=he({Waiting:{},Sent:{record:b,position:gt},Refused:{refusal:hc},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:yh}}),cS=S({position:gt,time:C,stream:b,record:b}),jd={id:me,number:j,signings:C,
changes:C,stream:b,authorHash:b,since:gt,lastDeadline:C,status:aS,addressed:B(It)},ty=S({...jd,isPlain:pe,kind:Tt("Message","Removal","Other"),unanswered:B(gt),intent:B(Nn),landings:M(cS),isMoot:pe,judged:B(
b),isTold:pe}),Xs={addressed:null,intent:null},Nl={...Xs,status:{kind:"Discarded"}},qd={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function oa(n,e){let{stream:t,entry:r}=e,
s=Lt(r);return{...qd,id:n??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:r.deadline,status:{kind:n===null?"Unknown":"Waiting"},addressed:e,isPlain:n===null,kind:ra(r.content)}}
var us=({isPlain:n,id:e})=>`${Number(n)}${e}`,dt=({status:n})=>n.kind==="Waiting",hs=({addressed:n})=>n?.entry.deadline??lr,ds=n=>hs(n)!==lr,_r=n=>Ht(n)?.kind==="Create";function Ht({addressed:n,intent:e}){
return n&&(e??n.entry.content)}function pn({addressed:n}){return n!==null&&er(n.entry.content)==="Purge"}function Js({status:n,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(n.kind)&&
!e&&!t}function Hl(n){let e=Ht(n);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function qn({addressed:n}){
return{unanswered:null,addressed:!n||n.entry.deadline===lr?n:{...n,entry:{...n.entry,deadline:lr}}}}function Ul({addressed:n}){if(n?.entry.content.kind!=="Join")return{...Xs,isMoot:!0};let[{stream:e,entry:t},
r]=[n,n.entry.content];if(!r.profile.name)return{};let s={...r,profile:{...r.profile,name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,
content:s,annex:o,deadline:lr}}}}function Dl({status:n},{position:e,stream:t,record:r}){return n.kind==="Discarded"?{}:{status:{kind:"Sent",record:r,position:e},stream:t,isTold:!1}}function ia(n,e){let{
position:t,stream:r,record:s}=e;return n.some(o=>o.position===t&&o.stream===r&&o.record===s)?n:[...n,e].sort((o,i)=>Number(o.position-i.position))}function ny(n,e){let t=({status:a,signings:c,changes:l})=>({
isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[r,s]=ey(t(n),t(e))?[n,e]:[e,n],o={...r,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(ia,o.landings),isMoot:o.
isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...Xs}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,hs(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.
isTold].join();return i(o)===i(n)?n:o}var aa=S({commits:gt,messages:gt});function si(n){return{...n,isLeft:!0}}function Kn(n){return{commits:n,messages:n}}function sy(n,e,t,r,s,o){let i=a=>s.reduce((c,{position:l})=>Nt(o,l)===Nt(o,c)?l+1n:
c,a);switch(e){case"Full":return{commits:r,messages:Je(r,n.messages)};case"Messages":return{commits:n.commits<n.messages?n.commits:i(t),messages:r};case"Heads":{let a=i(n.commits);return{commits:a,messages:Je(
a,i(n.messages))}}}}function oy(n,e){return e&&n!=="Full"?"Messages":"Full"}function iy(n,e,t,r){return r?t<e.messages&&!(n.commits<=t&&t<n.messages):t<e.commits}function Kd({commits:n,messages:e},t){
return{commits:Ve(n,t),messages:Ve(e,t)}}function $d({commits:n,messages:e},t){return{commits:Je(n,t),messages:Je(e,t)}}function Ys(n,e,t=e){return n&&{...n,...Kd({...n,commits:Ve(n.commits,t)},e)}}function ay(n,e){
return n&&{...n,commits:e.renumbered(n.commits),messages:e.renumbered(n.messages)}}function Wd(n,e,t){return ry(e,n)?t:ry(t,n)||lS(e,n)?e:fS(e,t)}function ry(n,e){return n?.commits===e?.commits&&n?.messages===
e?.messages&&n?.isLeft===e?.isLeft}function lS(n,e){return!n||!e?e!==void 0&&!e.isLeft:n.commits<e.commits||n.messages<e.messages}function fS(n,e){if(!n||!e)return n??e;let t={commits:Je(n.commits,e.commits),
messages:Je(n.messages,e.messages)};return[n,e].some(r=>r.isLeft&&r.messages===t.messages)?si(t):t}function Ve(n,e){return n<e?n:e}function Je(n,e){return n>e?n:e}var cy=n=>ds(n)||n.landings.length>0;function uS({streams:n},e){return n.find(({state:t})=>t.head.stream===e)}function hS({storedMember:n,numbering:e},t){return n.floor<=e.index(t)}var Fl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:r,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(cy);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,fresh:new Set,failures:[]};if(!o)return i;let a=await r.probe(F());if(await this.parts.erasures.readUnfollowed(a),i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.
reviewed=i.breaks;for(let c of e.due())this.takeUp(c);for(let[c,l]of e.queues()){let f=l.filter(cy);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){
if(u instanceof se)throw u;i.failures.push(u)}}return i}takeUp(e){let{record:t,fates:r,user:s}=this.parts.requester,o=r.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,r.judging(pn(e)||!s.asksBeforeRepeating&&
Ht(e)?"Waiting":o))}hasMetLoss(e){let{chain:t,fates:r,user:s}=this.parts.requester,o=e.addressed&&e.unanswered!==null&&ds(e)?In(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&
o!==null&&o!==t?.epoch&&!r.isJudged(e)}async search(e,t,r,s){let{reader:o,requester:i}=this.parts,a=uS(r,e)??await this.parts.erasures.readChannel(e,r);if(a&&(await this.readFor(e,t,s),a=await o.read(
e,{kind:"From",start:0n,count:0},F())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.latest(f);if(!u||!dt(u)||u.signings!==f.signings)continue;let h=Ht(u);if(u.isMoot||
!h){c.change(u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknown"));continue}let d=an(h)?0:hs(u),p=Z0(d,r.statement.value.time,this.isWhole(u,a));p!=="Kee\
p"&&c.change(u,p==="Sign"?qn(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let r=Ht(e)?.kind;return pn(e)&&e.judged?!0:t?e.unanswered===null||hS(t,e.unanswered):r==="Join"||r==="Accept"?!0:r===
"Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,r){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():[],
l=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let v=this.searched.get(m);return v?.breaks===r&&v.stream===e?v.next:Ve(g,(w&&i.retractedBy(w.entry)?.unanswered)??
g)},u=l.map(f).reduce(Ve),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(hs)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,F(),{ofMessages:p}))
if(this.parts.erasures.noteCommits(r,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)
this.searched.set(m,{breaks:r,stream:e,next:u})}};var dS=8,Gd=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function ly({reader:n},e,t){let r=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;r.length>0;){let s=r.splice(0,dS),o=await Promise.all(s.map(i=>n.read(
e,{kind:"From",start:i,count:1},F()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&Zg(a))throw new Gd(i)}}async function jl(n,e,t){let[r,s]=[
n.requester.losses.numbering(e),[]];for(let o of t)for(let i of r.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await pS(n,e,i.start)||s.push(i);return s}async function pS({reader:n},e,t){let{page:[
r],state:s,member:o}=await n.read(e,{kind:"From",start:t,count:1},F());if(r?.position!==t)return t<o.floor;if(!r.entry?.annex.covers.some(Boolean))return!1;let{author:i,content:a}=r.entry;if(a.kind===
"Channel"){for await(let{rows:l}of n.list(e,"Channels",F()))if(l.some(([,{naming:f}])=>f?.position===r.index))return!0;return!1}return(await n.members(e,[i],F())).get(i)?.naming?.position===t||s.settings.
namings.some(l=>l?.position===r.index)}function ca({reader:n,requester:e},t){let r=n.heads.get(t),s=r&&e.chain?.tenures[r.tenure];return s?e.losses.positionOf(s,r):0n}async function Vd(n,e,t,r){let[{record:s,fates:o},i]=[n.requester,Ht(e)];
if(!e.addressed||!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<n.user.key.keys.number&&e.landings.length>0&&(i.kind==="Invite"||i.kind==="Offer"))return s.
change(e,{status:{kind:"Lost"},isMoot:!0});let l=mS(n,e)??await gS(n,e.stream,{...e.addressed.entry,deadline:t,content:i});if(r!==n.requester.breaks)return;if("kind"in l)return s.change(e,{...o.judging(
"Lost"),status:l,isTold:l.kind==="Lost"});let[f,u]=[fy(n,e.stream,l),_r(e)?0n:ca(n,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Lt(f.entry),intent:l.content===i||sa(l.content,i)?null:
i,since:e.signings>0||e.isPlain?Ve(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function mS({reader:n,requester:e,directory:t},{isPlain:r,stream:s}){let o=i=>!i.isPlain&&i.stream===
s&&e.fates.of(i)==="Unseen";return r||n.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:n.heads.has(t.group)?"NoAccess":"NotMember"}}function fy({user:{key:n},directory:{group:e}},t,r){
let s={...r,annex:{...r.annex,signer:n.signerOf(r.content,t===e)}},o=s.content.kind==="Create"?kr(e,s):t;return{stream:o,entry:{...s,signature:n.sign(sn(e,o,s))}}}async function gS(n,e,t){let{requester:r,
reader:s}=n,[{chain:o,record:i},a]=[r,r.losses.numbering(e)],c=o!==null&&!a.isPlain&&a.base===Ot(o.current),[{content:l,salt:f},u]=[t,Bl(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"\
Purge",ranges:await jl(n,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===
void 0)return{kind:"Lost"};l={...l,position:h}}else if(on(l)){let h=await r.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??
-1))return{kind:"Lost"};u=h}else if(l.kind==="Create"&&e!==n.directory.group)u=o?.current.number??null;else if(an(l)){let{state:h}=await s.read(e,it(0),F());f=f.slice(0,16)+Kc(h.tip.tree.size).slice(16)}
return{...t,content:l,salt:f,annex:{...t.annex,turn:u}}}function uy(n,{addressed:e,landings:t},r){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,n.requester];if(r==="StaleChain"&&o.content.
kind==="Create")return o.annex.turn!==i?.current.number;if(r==="StaleChain")return In(o)!==null&&In(o)!==i?.epoch;if(r==="WrongKey")return t.length>0&&fy(n,s,o).entry.signature!==o.signature;let[{content:c},
l]=[o,a.numbering(s)];return r!=="NoSuchTarget"||l.isPlain?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!sa(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var wS=49152,yS=4,xS=5,Kl=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Fl(e)}async rounds(e){let t;for(let[r,s]=[e.work(),0];r>0;r=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<r?0:s+1,s>xS)throw new se([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:r},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(ql(e,s).flat().filter(ds));if(await r.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=ql(e,s).map(l=>hy(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:yS},c)),await r.persist(),s.failures.length>0)throw s.
failures[0];if(e.held().length>0)throw new cn;return a}async signFronts(e,t){let{requester:r,reader:s}=this.parts,o=a=>t.hasSnapshot||_r(a)||s.heads.has(a.stream);(!r.time.isKnown||![...e.queues().values()].
flat().every(o))&&await s.probe(F());let i=r.deadline();for(let a of ql(e,t))try{for(let c of a.filter(l=>!ds(l)))c.signings===0&&t.fresh.add(c.authorHash),await Vd(this.parts,c,Math.max(i,c.lastDeadline+
1),t.breaks)}catch(c){t.failures.push(c)}for(let a of ql(e,t).flat().filter(ds))r.record.change(a,{unanswered:a.unanswered??ca(this.parts,a.stream)})}async send(e,t){let[{requester:r,reader:s},[o]]=[this.
parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,F(),performance.now());let i=e.flatMap(({addressed:c})=>c??[]),a;try{a=await r.submit(i,{signal:F()},!0)}catch(c){if(!(c instanceof yt))throw c;
let l=X0(c.quota.kind,e.length);if(l==="Keep")throw c;return l==="Fail"&&r.record.change(o,{status:{kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l==
"string"?await this.noteRefusal(e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:l.index});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,{
breaks:r,fresh:s}){t==="NoSuchTarget"&&e.addressed?.entry.content.kind==="Purge"&&await this.parts.reader.read(e.stream,it(0),F()).catch(()=>{});let[{record:o},i]=[this.parts.requester,z0(t,uy(this.parts,
e,t))];i==="Renew"?(r!==this.parts.requester.breaks&&s.has(e.authorHash)?o.change(e,this.parts.requester.fates.judging("Waiting")):await Vd(this.parts,e,hs(e),r),this.parts.hastenOutbox()):i==="Sign"?
o.change(e,{...qn(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):i==="Fail"&&o.change(e,{...t==="NotMember"?{}:qn(e),status:{kind:"Refused",refusal:t}})}};function hy(n,e){let t=n.findIndex(r=>!e(
r));return n.slice(0,t<0?void 0:t)}function ql(n,{searched:e}){let t=r=>[hs(r),r.addressed&&ds(r)?In(r.addressed.entry):null];return[...n.queues().values()].map(r=>{let s=0;return hy(r.slice(0,Math.min(
Q0(r.map(t)),O.entries)),o=>{let i=s<wS;return s+=Hl(o),i&&!o.isMoot&&(o.landings.length===0||e.has(o.authorHash))})})}var vS=32,bS=32;function Xd({tenures:n}){return n.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var dy=S({edition:C,loss:C,start:j,dates:M(oe(j,C)),rises:M(oe(j,aa))}),zd=n=>Ot({loss:n}),Zs=class n{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:r,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,r,[...s],[...o]]}noteDelivery(e,t){this.start=Ve(this.start,e);let r=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[r];s?.[0]!==e&&(s?.[1]===t&&Zt(s[0])===Zt(e)?this.dates[r]=[e,t]:this.dates.splice(r+1,0,[e,t]),this.dates.length>vS&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([r,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return Zt(i)===Zt(r)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:r}){let s=([a,c])=>a-e||c.commits-t||c.messages-r;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:r}]);let[o,i]=this.rises;o&&i&&this.rises.length>bS&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([r])=>r<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}hasMet({start:e,end:t}){return this.dates.some(([r])=>e<=r&&r<t)}settleShown(e,t){let r=[{start:0n,end:t.position(0n)},{start:zd(e+1),end:zd(Zt(this.dates.at(-1)?.[0]??
0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],r}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),r=t(this.loss)?
this.loss:0,s=([c,l])=>t(Zt(c))&&e.every(([f,u])=>f<=Math.max(Zt(c),r)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+
1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:zd(Zt(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new n(e):this;this.start=Ve(this.start,
e.start);for(let r of e.dates)this.noteDelivery(...r);for(let r of e.rises)this.noteRise(...r);return this}};var kS=1024,Qs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[r,s]of[...t.left,...t.cursors])this.set(r,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[r]=this.left.keys();if(r&&this.left.size>kS)for(let s of[this.left,this.trails])
s.delete(r)}rewind(e,t,r){this.set(e,Ys(this.progress(e),t,r))}mergeTrails(e){for(let[t,r]of e)this.trails.set(t,this.trails.get(t)?.merged(r)??new Zs(r))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},Jd=class extends Qs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(r=>{let s=r.
get(e)??new Zs({loss:this.loss,start:t});return r.set(e,s),s})}noteDelivery(e,t){for(let r of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)r.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:r}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
Ys(this.progress(s),t.position):this.progress(s);r.set(s,Wd(o,r.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,r){super.rewind(e,t,r),this.bases.has(e)&&this.bases.set(e,Ys(this.bases.get(e),t,r))}},
oi=class{kept=new Qs;released=new Qs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Jd(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new Qs,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,si(t))}rewind(e,t,r=t){this.rewinds.set(e,Ys(this.rewinds.get(e),t,r)??{commits:r,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,r)}renumber(e,t){for(let r of[this.kept,this.released,this.session])r?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let r=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,si(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:Ys(o,
a),l=i===void 0?c:Ys(c,i.messages,i.commits);for(let f of r)f.set(s,Wd(void 0,f.progress(s),l))}for(let s of r)s.mergeTrails(e.trails)}release(){this.released=new Qs(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function py({invites:n,pass:e}){return e?e.proofs.map(({stream:t})=>t):n.map(([t])=>t)}function Yd({group:n,invites:e,pass:t},r){if(t&&t.user!==r)throw new U("PassInvalid");return t?t.proofs.map(({stream:s,
invite:o,proof:i})=>[s,{invite:o,proof:i,pass:t.until}]):e.map(([s,o])=>{let i=new et(o);return[s,{invite:i.public,proof:i.sign(x.admission({group:n,stream:s,user:r})),pass:null}]})}function my(n,{recovery:e,appointment:t,number:r,key:s,signature:o}){return[[n,x.appointment([n,e]),t],[e,x.certificate({user:n,number:r,key:s}),o]]}function gy({author:n,content:e,annex:{signer:t},signature:r},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?my(n,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?my(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,x.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??n,s,r],...a.filter(c)]}var SS={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked",Previewed:"previewed"};function $l(n,e){let{content:t,version:r}=e;if(t.
kind==="Create")return{...n,guarded:r>=ft};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...n,[SS[o]]:i}}return n.heir&&(t.kind==="PassOwnership"||tr(e)===n.heir)?
{...n,heir:null}:n}function wy(n){if(n.kind==="Channel")return n.value.kind!=="Archive";if(n.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(n.
kind);let{kind:e,value:t}=n.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Zd(n){return n.kind!=="Purge"?n.kind==="Set"&&n.value.kind==="RetentionS":n.ranges.reduce((e,{start:t,end:r})=>e+
r-t,0n)>O.purgePositions}function Wl(n){return n.kind!=="Set"?["SetRole","PassOwnership","KeepInvite"].includes(n.kind):n.value.kind==="Rule"&&["Guarded","Heir","Closed","Previewed"].includes(n.value.
value.kind)}function yy(n,e,t){return n.closed&&wy(e)?"GroupClosed":n.locked&&t==="Member"&&wy(e)?"Locked":n.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":n.guarded&&t!=="Owner"&&Zd(e)?"Guard\
ed":null}function xy({content:{kind:n},annex:e}){return n==="Message"||["Join","SetName","SetProfile"].includes(n)&&e.covers[0]?.kind==="Salt"}var Gl=n=>[`Owner ${n}`,`Moderator ${n}`];function Vl({author:n,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Zd(e)?`Eraser ${n}`:Wl(e)?`Owner ${n}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${n}`:null}function ky(n,e){if(!e?.startsWith("Eraser"))return n.has(e);let t=r=>n.has(e.replace("Eraser",r));return t("Owner")||t("Moderator")&&n.has("Unguarded")}function Sy({author:n,content:e}){
if(e.kind==="Create")return e.history==="Full"?Gl(n):[...Gl(n),"Floor"];if(e.kind==="PassOwnership")return Gl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:an(e)?["Floor"]:[]}function vy({
author:n,content:e}){let t=`Moderator ${n}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${n}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${n}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function ES(n,{joined:e,joined_at:t}){return Sy(n).includes("Floor")&&sw(n)<e&&n.deadline<=t+O.deadlineS}function Ey({group:n,
records:[e]},t){let r=e?.kind==="Genesis"?e.charter.value.salt:"";return Wc(t===n?r:t)}function by(n,e,t,r){let[{group:s,records:o,tenures:i},a]=[n,e!==n.group&&!te(e)],c=Ey(n,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(Gl));if(te(e))for(let p of r??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,vy(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?kr(s,p)===e:m===i[0]?.owner:ky(f,Vl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=vy(p),g=m?[m[0]]:Sy(p);y(g.length>0&&d(p),"Warrant");for(let v of g)f.add(v);let w=p.content.kind==="PassOwnership"?p.content.user:
tr(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,r].some(v=>v?.has(`Gone ${w}`))}return f}function OS(n,e,t){if(te(n)){let r=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return r<
0?t.length:r}return e?Math.max(0,t.findIndex(({content:r})=>r.kind==="Create")):0}function Oy(n,e,t,r,s){let[o,i]=[e!==n.group&&!te(e),Ey(n,e)],c=(!o||i!==null||t?.floor===0n?r:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[Vl(h)]:[]);if(t?.floor&&i==="Full"&&y(s.some(h=>ES(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=OS(e,o&&i!==null,s),f=l>0||te(e)?by(n,
n.group,s.slice(0,l)):void 0,u=by(n,e,s.slice(l),f);return y(c.every(h=>ky(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?n.group:e,entry:h}))}function zl({stream:n,index:e,id:t}){return{stream:n,position:e,id:t}}function*Qd(n,e){for(let t=0;t<e&&n.left>0;t++){let r=n.left>=2?n.number(2):Number.POSITIVE_INFINITY;if(r>n.left)return yield null;
yield n.take(r)}}function Ay(n){return n.kind!=="Withheld"&&n.changes[0]?.kind==="Settings"}function ep({entry:n},e){y(n?.content.kind!=="Expire"||n.content.retention_s===e.retention_s,"Entry")}function tp({
entry:n,index:e},{losses:t,jumps:r}){if(n?.content.kind!=="Missing")return;let{ranges:s}=n.content,o=Nt(r,s[0]?.start??0n)/BigInt(O.missingRanges),i=a=>a<e&&e-a-1n<=o;y(t.some(a=>s.every(({end:c})=>c<=
a)&&i(Nt(r,a))),"Entry")}var ps=class{chain;jumps;signed=[];proofs=[];isOwedASlot=!1;isBeyond=!1;constructor(e,t=[]){this.chain=e,this.jumps=t}checkUnderstood(){if(this.isBeyond)throw new ut}skip(e,t,r,s=!1){
y(r!=="Full"&&!this.isOwedASlot,"Skipped");let o=R0(e,t);this.isOwedASlot=t.last.kind==="Id",y(o.stream===e.stream,"Head"),y(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,o.messages],c=r==="Heads"||
s&&Ws(a)===Ws(i),l=a===i||c&&ei(a)>ei(i);return y(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,r=O.slots){return this.linkEach(e,[...Qd(new yn(t),r+1)],r)}linkEach(e,t,r){y(t.length>=1&&
t.length<=r,"Range");let s=e,o=t.map(i=>{y(i,"Malformed");let a=Ce(qm,i);y(!(this.isOwedASlot&&Ay(a)),"Skipped"),this.isOwedASlot=!1;let c=L0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[l.tenure]];s=c.tip,y(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:A})=>A==="Roster"),w=l.class!=="Message"&&
l.class!=="Purge"&&!Ay(a);this.isBeyond||this.takeJump(u,d,a);let v=Cr(this.jumps,u,d),k={stream:h,position:v,index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind==="Withheld")
return{...k,entry:null,purge:v-d+a.purge};let{content:E}=a.entry;if(E.kind==="Loss"){let A=u.copied!==null&&u.number>f.number;y(A&&E.first_lost===Cr(this.jumps,f,d),"Tenure")}return this.isBeyond||=_o(
a.entry).some(Jn),this.isBeyond||this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),Object.assign(k,{entry:a.entry,purge:a.kind==="Full"?null:v-d+a.purge})});return{tip:s,commits:o}}takeJump(e,t,r){
let s=r.kind==="Withheld"?null:r.entry.content,o=s?.kind==="Jump"?s.position:void 0;o!==void 0&&t>(this.jumps.at(-1)?.index??-1n)&&(y(S0(this.jumps,e,t,o),"Entry"),this.jumps=[...this.jumps,{index:t,position:o}]);
let i=this.jumps.findLast(a=>a.index<=t);y((i?.index===t?i.position:void 0)===o,"Settings")}checkEntry(e,t){let{content:r}=e,{group:s,tenures:o}=this.chain;if(y(e.version>=Yn&&e.version<=bo,"Malformed"),
y(iw(s,e,t),"Entry"),r.kind==="Purge"||r.kind==="Missing"){let a=r.ranges.map(({start:c,end:l})=>({start:Nt(this.jumps,c),end:Nt(this.jumps,l)}));y(Gh(a),"Entry")}if(r.kind==="Loss"&&r.owner&&y(t.stream===
s&&r.owner.user===o[t.tenure]?.owner,"Entry"),y(!Ni(r)||e.author===o[t.tenure]?.key,"Author"),r.kind!=="Seal")return;let i=o[t.tenure+1];y(r.position===t.position&&r.previous===t.previous,"Seal"),y(!i||
r.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:r},s=!1){let[o,i]=[[],new yn(t.slots)],a=A0(this.chain.group,e,t.opening);for(let l of Qd(new yn(r),1/0)){y(l,"Malformed");let f=Ce(wh,
l),u=Math.min(Number(f.positions.start-a.tree.size),O.slots+1),h=this.linkEach(a,[...Qd(i,u)],O.slots-o.length);o.push(...h.commits),a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),
O.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,r=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(e.stream,{span:t,skips:r},s);return y(e.tree.descendsFrom(o.tree,
t.closing),"Head"),this.checkUnderstood(),i}single(e,t){let[r,...s]=this.span(e,t);return y(r&&s.length===0,"Shape"),r}justify(e,t,r,s){y(r.purges.length<=s.length,"Shape");let o=r.purges.map(u=>this.
single(e,u));np(s,o);for(let u of[...s,...o])tp(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&ep(u,t);let[i,a]=[r.span.opening.position,s.at(-1)?.index??0n],c=({index:u})=>i<=u&&u<a,l=o.filter(
c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(u=>[u.index,u]));return s.splice(0,s.
length,...[...f.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,r,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of Oy(this.chain,e,t,r,s)){let{author:c,content:l}=a;
this.signed.push({entry:a,digest:sn(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,x.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,t=this.signed.flatMap(({entry:r,
digest:s})=>gy(r,s,e));return y(await Hc([...t,...this.proofs]),"Author"),p0}};function Xl({position:n,index:e},t){return t-(n-e)}function Jl(n,e){return n.purge===null?n:{...n,purge:e.position(Xl(n,n.
purge))}}function np(n,e=[]){let t=new Map([...n,...e].map(r=>[r.index,r]));for(let r of n){if(r.purge===null)continue;let s=t.get(Xl(r,r.purge));y(s&&Ly(s,r),"Withheld")}}function My(n){let e=({header:t,
entry:r},s)=>{let o=n[s-1];return o&&El(o.header.messages,r)!==t.messages};return n.filter(e).at(-1)}function Ry(n){let e=n.filter(({header:t})=>t.class==="Purge");return n.map(t=>{let r=t.entry&&e.find(
s=>Yl(s,t));return r?{...t,entry:null,purge:r.position}:t})}function Br({entry:n},e){return n?.content.kind==="Add"?n.content.user===e?n.author:null:n?.content.kind==="Loss"?n.content.owner?.is_admitted&&
n.content.owner.user===e?n.author:null:n?.author===e&&["Create","Join","Accept"].includes(n.content.kind)?e:null}function Yl(n,e){return e.header.class==="Message"&&Ly(n,e)}function Ly(n,e){let{entry:t}=n,
{position:r,header:s}=e;if(!t||n.stream!==e.stream||n.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===r&&x.author([t.author,o.salt_hash])===s.author;case"Purg\
e":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=r&&r<a);case"Expire":return s.class!=="Message"?!1:r<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=n.header.time;default:return!1}}var Pr=class n{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>pn(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let r=s=>!s.isPlain&&_r(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>us(s)===us(e)||!e.isPlain&&r(s))}work(){return this.requester.fates.settle(),this.items().filter(dt).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:r}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):r.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new n(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=r=>e&&e.number<r.number&&r.addressed&&_l(r.addressed.entry.content);return this.items().filter(r=>dt(r)&&t(r))}queues(){let{fates:e}=this.requester;e.settle();let[t,r,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(dt))this.of!=="Erasures"&&!i.isPlain&&!_r(i)&&r.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var rp=1024,AS=168*3600,MS=S({erasedAt:C,position:j}),Cy=M(oe(b,S({texts:M(oe(b,MS)),numbering:Nd,next:B(j)}))),Zl=class{streams=new Map;add(e,t,r,s){let o=this.watch(e,t).texts;for(let[i,a]of r)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let r=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,r),r}erasureOf(e,{stream:t,position:r,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===r||o.content.kind!=="Message"&&(br(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:r,salt_hash:x.
salt(o.salt)}:{kind:"Purge",ranges:[{start:r,end:r+1n}]}}searchStart(e,t){let r=this.streams.get(e),s=[...r?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!r||s.length===0)return null;
let o=r.numbering.parting(t),i=[o===null?null:t.position(o),r.next].filter(a=>a!==null);return(i.length>0?i:s).reduce(Ve)}noteSearch(e,t,r){Object.assign(this.streams.get(e)??{},{numbering:t,next:r})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:r,numbering:s,next:o}]of e){let i=Hd(s),a=this.watch(t,i);for(let[c,l]of r)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=Je(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let r=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=rp||r-a>AS)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function Ty(n,e){return n.find(Lt(e.entry))??n.push(oa(null,e))}var sp=n=>n.isPlain&&n.landings.length===0,Iy=({addressed:n},{entry:e})=>n?.entry.signature===e.signature;function _y(n,e,t){let r=Ty(n,
e);if(!sp(r)||r.unanswered!==null&&Iy(r,e))return!1;let[s,o]=[e.entry.deadline,r.signings+1];return n.change(r,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Ql(n,e.entry),
!0}function Ql(n,e){let t=n.retractedBy(e);t&&n.change(t,Ul(t))}function ef(n,e,t){let r=n.find(Lt(e.entry));r&&sp(r)&&Iy(r,e)&&Pl(t)&&n.change(r,{...Xs,status:{kind:"Refused",refusal:t},unanswered:null})}
function la(n,e,t){By(n,Ty(n,e),t),tf(n,e.stream,e.entry.content)}function By(n,e,t){let r=ia(e.landings,t),s=sp(e)?t.position:Ve(e.since,t.position);r!==e.landings&&n.change(e,{...Dl(e,t),landings:r,
since:s,unanswered:null})}function Py(n,e,t,{streams:r,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=r.find(({state:c})=>c.head.stream===i)?.member;a&&la(n,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),n.trim()}}function Ny(n,e,t,{stream:r,position:s,header:o,entry:i}){let a=!i||i.author===e?n.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&By(n,
a,{position:s,time:o.time,stream:r,record:c.record}),a&&(!i||br(i))&&n.change(n.latest(a)??a,Ul(a)),i&&tf(n,r,i.content),i?.author===e&&Ql(n,i)}function Hy(n,e,t){return n.all().some(r=>r.stream===e.stream&&
Uy(Ht(r),t))?!1:(n.push({...oa(null,e),status:{kind:"Waiting"},since:t}),!0)}function Uy(n,e){return n?n.kind==="Purge"||n.kind==="Missing"?n.ranges.some(({start:t,end:r})=>t<=e&&e<r):n.kind==="Retrac\
t"?n.position===e:n.kind==="Expire"&&e<n.before:!1}function tf(n,e,t){er(t)==="Purge"&&nf(n,e,(r,{kind:s})=>Uy(t,r)&&(s==="Message"||Po(t).includes(r)))}function Dy(n,e){nf(n,e,(t,{addressed:r})=>r!==
null&&xy(r.entry))}function nf(n,e,t){n.changeAll(r=>r.addressed!==null&&(r.kind==="Message"||r.addressed.entry.annex.covers.some(Boolean))&&r.landings.some(o=>o.stream===e&&t(o.position,r))&&Ul(r))}var RS=16n,LS=8,CS=2e3,rf=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new Pr(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review(e){let{erased:t,chain:r,breaks:s}=this.parts.requester;if(t.trim(e.statement.value.time),!r?.current.loss&&s===
0)return;let o=[...e.streams,...await this.readUnfollowed(e).catch(()=>[])];for(let{state:i,member:a}of o)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of o)await this.
search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}async readUnfollowed(e){let[{erased:t,fates:r,losses:s},o]=[this.parts.requester,[]],i=t.saved().flatMap(([a])=>t.searchStart(a,s.numbering(a))===
null?[]:a);for(let a of new Set([...r.inDoubt(),...i])){let c=e.streams.every(({state:l})=>l.head.stream!==a)&&await this.readChannel(a,e);c&&o.push(c)}return o}async readChannel(e,{streams:t}){if(!(!te(
e)||t.length===0))return this.parts.reader.read(e,it(0),F()).catch(r=>{if(!(r instanceof U&&r.refusal==="NoAccess"))throw r})}revive(e,t){let{fates:r,record:s}=this.parts.requester,o=r.thwarted(e).filter(
i=>t!=="Member"||Ht(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){let{erased:r,breaks:s}=this.parts.requester,[o,i]=[r.searchStart(
e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,F(),{ofMessages:!0}))this.noteCommits(s,a);r.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{
requester:r,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=r,l=f=>{Ny(i,c,e===r.breaks?r.chain:null,f);let[{stream:u,position:h,entry:d},p]=[f,a.erasureOf(c,f)];return p?Hy(i,No(s.key,o.
group,u,p,lr),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):Br(f,c)!==null&&this.revive(u,"Member")};return t.filter(l).length>0}noteRetracted({stream:e,entry:{author:t,
content:r}}){r.kind==="Retract"&&this.noteErased(e,[[x.author([t,r.salt_hash]),r.position]])}noteErased(e,t){let{erased:r,losses:s,time:o}=this.parts.requester;r.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){
let r=e.flatMap(({stream:a,entry:{content:c}},l)=>c.kind==="Purge"&&typeof t[l]=="object"?c.ranges.map(f=>({stream:a,...f})):[]);if(r.length===0)return;let[s,o]=[TS(r).values(),new AbortController],i=async()=>{
for(let{stream:a,start:c,...l}of s){let f=u=>r.some(h=>h.stream===a&&h.start<=u&&u<h.end);for(let{end:u,count:h}=l;h>0&&c<u;){let{page:d}=await this.parts.reader.read(a,{kind:"MessagesBefore",start:c,
end:u,count:h},o.signal),p=d.filter(({header:m,position:g})=>m.class==="Message"&&f(g));this.noteErased(a,p.map(({header:m,position:g})=>[m.author,g])),[u,h]=[d[0]?.position??0n,h-d.length]}}};await Ln(
Promise.allSettled(Array.from({length:LS},i)),CS,F()),o.abort()}};function TS(n){let e=[],t=[...n].sort((s,o)=>s.stream.localeCompare(o.stream)||Number(s.start-o.start));for(let{stream:s,start:o,end:i}of t){
let a=e.at(-1);a?.stream===s&&o-a.end<RS?a.end=Je(a.end,i):e.push({stream:s,start:o,end:i})}let r=rp;return e.reverse().map(s=>{let o=Math.min(Number(s.end-s.start),r);return r-=o,{...s,count:o}})}var IS=3;function sf(n,e){return((Number.parseInt(n.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+n.slice(8,16)}var of=n=>sf(n,1),Fy=(n,e)=>new Map(n.survivors({start:0n,end:e}).map(t=>[Zt(t.start),
t.end])),jy=n=>[...Fy(n,fs).keys()];function fa(n,e){return n.find(({stream:t})=>t===e)?.next??0n}function qy(n,e){return[...jy(e).map(t=>sf(n,t+2)),Ko(n),of(n)]}function af(n,e,t,r){let o=(e.base>0n?
[...Fy(e,t+1n)].slice(-IS):[]).map(([i,a])=>({stream:sf(n,i+2),next:a,time:r}));return[{stream:Ko(n),next:t+1n,time:r},...o]}function cf(n,e,t){let[r,s]=[fa(n,Ko(e)),jy(t)];return s.includes(Zt(r))?r:
s.map(o=>fa(n,sf(e,o+2))).reduce(Je,0n)||r}function Ky(n,e,t,r){return{start:n.position(Je(n.index(e),t+1n)),end:n.position(r)}}function $y(n){return Je(Ws(n.messages)-BigInt(n.class==="Message"),0n)}
function Wy(n,e,{start:t,end:r},s){return Math.max(Number(n)-e.filter(o=>t<=o&&o<r&&s.has(o)).length,0)}function Gy(n,e,t){let{statement:r,verdict:s}=ls(n,e,t);return y(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(fn),"Shape"),{statement:r,verdict:s}}function Vy(n,e,t){let[{operation:r},
{statement:s,verdict:o}]=[e,ls(n,e,t)];return y(r.kind==="HandOff","Shape"),y(o?.kind==="Handoff"||o?.kind==="Attempt"&&r.attempt===null,"Shape"),{statement:s,verdict:o}}function _S(n){if(!(n instanceof se&&qt(n.errors).some(e=>ot(e,"Unavailable"))))throw n;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function Ye(n,e,t,r){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await n.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,_S);if(f.kind===t)return f;if(o=f.kind==="Problem"?Do(f.value):new Ee("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await xt(Math.min(f.value.retry_after_ms,as)+$s(l),c)}},a=await ht(c=>[i(c)],r,F());if(a)return a;throw o instanceof Te||o instanceof An?o:new se([new nt(n.addresses.
join(),o)])}var BS=8;async function lf(n,e,t){for(let r=0n,s=1;;s++)try{return void await Ye(n,e(r),"Done",t)}catch(o){if(!(o instanceof Te&&o.problem.kind==="Overtaken"&&s<BS))throw o;r=o.problem.place}}var op=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${O.records} records, so its server and its owner can no longer change`)}};function Wt({user:n},e){return n.links.
to(e.server,[e])}function eo({directory:n}){if(!n.authority)throw new se([]);return n.authority}async function _n({directory:n}){return n.chain??n.locate()}async function Qt(n){let{requester:e,directory:t}=n,
{value:r,hangUp:s}=await e.ask({kind:"Homes"},Gy,{signal:F()});s();let{homes:o,last:i}=r.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=r;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await $n(n,eo(n))),{chain:a,homes:o}}async function $n({user:n,directory:e},t,r){let s=r??{kind:"Chain",group:e.group,...e.held};return e.learn((await Ye(t,s,"Chain",n.timeLimitMs)).value,t.server)}function Nr({
key:n},e){if(e.owner!==n.public)throw new U("NotAllowed");return e}function mn(n,e){let{first:t,phrase:r}=n.key;if(Nr(n,e).provisions.owner_key===t.public)return t;if(!r)throw new Se("NeedsPhrase");return r.
recovery()}function zy({key:n},e){return n.credential&&{certificate:n.credential,signature:n.sign(e)}}function Xy({key:n},e){if(!n.certificate)return null;if(!n.phrase)throw new Se("NeedsPhrase");return{
certificate:n.certificate,signature:n.phrase.recovery().sign(e)}}async function fr(n,e){let{key:t}=n.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Se("Needs\
Phrase");let r=await to(n,e,{kind:"OwnerKey",value:t.certificate.recovery});return r.current.record===e.current.record?r:e}function Hr({group:n,last:e,records:t}){if(t.length>=O.records)throw new op;return{
version:zr,group:n,previous:e}}async function to(n,e,t,r){let s=mn(n.user,e).signed(x.amendment,{...Hr(e),change:t}),o=r?{kind:"Appoint",amendment:s,hint:r}:{kind:"Amend",value:s},i=await $n(n,eo(n),o);
return i.last!==e.last&&await no(n),i}async function no({directory:n},e=n.sourceLinks()){let t=r=>n.show(r);await Promise.all(e.filter(({server:r})=>r!==n.chain?.current.server).map(t))}var PS=2e3;async function ua(n){let{user:e,directory:t}=n,[r,s]=[e.key.certificate?.recovery,t.authority];if(!r||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===r)return;let o=await $n(n,s);
if(o.provisions.owner_key!==e.key.public)return;if((await to(n,o,{kind:"OwnerKey",value:r})).provisions.owner_key===e.key.public)throw new U("StaleChain")}async function Jy(n,{streams:[e]}){!e||!n.user.
key.certificate||(e.member.keys.recovery===null&&await n.requester.presentKey({signal:F()}),e.member.role==="Owner"&&await ua(n))}async function Yy(n,e){n.user.key.certificate&&await ht(()=>[Jy(n,e).catch(
()=>{})],PS,F())}async function Zy(n,e,t){let{key:r,home:s,timeLimitMs:o}=n.user,i=await n.requester.presentKey({signal:F(),limitMs:o}).catch(f=>{if(!(f instanceof Bt&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new U("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&r.credential&&(s||r.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await Jy(n,f)}catch(f){let u=f instanceof Kt?f.cause:f;if(!(u instanceof Bt||u instanceof yt&&!r.isBound))
throw f}}var Qy=256,ha=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function ex(n){let{id:e,stream:t,authorHash:r,status:s}=n,[o,i]=[dt(n)||Js(n)?Ht(n):null,["Lost","Unknown"].includes(s.kind)&&!Js(n)],a={id:e,stream:t,authorHash:r,content:o,position:null,failure:null,
isNeedless:i};return n.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var tx=n=>[yt,Xt,cn].some(e=>n instanceof e),ff=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new Pr(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,r){if(!tt(e,Qy))throw new RangeError(`an id has at most ${Qy} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!Bo(r))throw new RangeError("the content is beyond the protocol's limits");if(on(r)||an(r))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!dt(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=No(o.key,i.group,t,r,lr),f=Ce(It,re(It,l));Ql(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,r){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:zn(r)})}async createCircle(e,t,r="SinceJoin"){return await this.add(e,ce,{kind:"Create",name:t,history:r,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof ha&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,r)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):r(new ha(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&ex(t)[0]}items(){return this.saved.all().flatMap(ex)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,r]=[this.saved.get(e),this.get(e)];if(!t||!r||r.failure&&!r.content)throw new ha(r);return r.failure&&this.saved.change(t,
{...r.failure==="Unknown"?qn(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,Nl),this.
hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:r}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&
dt(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||tx(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(
c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Ln(a,r.timeLimitMs,F()).finally(i))throw this.problem??new se([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,
this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.
work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let r=this.saved.all().filter(dt);this.problem=await this.round().then(()=>null,
o=>o),this.changed(),r.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await wl(++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();
try{this.scope.work()>0&&await e.round(this.scope)}catch(r){let s=new Pr(this.parts.requester,"Passing");throw tx(r)&&s.queues().size>0&&await e.round(s),r}}changed(){this.isTelling||(this.isTelling=!0,
queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var NS={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},ip=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${NS[t]}`),this.position=e,this.reason=t}};async function ap(n,e,t,r){nf(e.record,t,u=>u===r);let{page:s,member:o,state:i,numbering:a}=await n.read(t,{kind:"From",start:r,count:1}),c=e.
fates.moved(t,r,a);if(c!==void 0)return ap(n,e,t,c);let l=u=>new ip(r,u);if(r<o.floor){let[u]=await n.own(t,a.index(r));if(!u||a.position(u[0])!==r)throw l("BelowFloor");return{kind:"Retract",position:r,
salt_hash:u[1]}}if(s[0]?.position!==r)throw l(r>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||br(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:r,salt_hash:x.salt(f.salt)}}function uf(n,e,t){let[{content:r,annex:s},o]=[e,$l(n.rules,e)],[i,[a,c]]=[s.covers[0],n.namings],[l,f]=[i?{position:t,cover:i}:null,r.kind==="Set"?r.value.kind:null],u=o===n.rules?n:{...n,rules:o};(r.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]});let h=Po(r).map(d=>Nt(n.jumps,d));switch(a&&h.includes(a.position)&&(u={...u,name:"",namings:[null,c]}),c&&
h.includes(c.position)&&(u={...u,topic:"",namings:[u.namings[0],null]}),r.kind){case"Create":return cp({...u,name:r.name},{kind:"History",value:r.history},t);case"BeginChannel":return cp(u,{kind:"Hist\
ory",value:r.value},t);case"Set":return cp(u,r.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let d=[...u.losses,r.first_lost];return y(d.length<=O.records,
"Settings"),{...u,format:Math.max(u.format,ft),seal:null,losses:d}}case"Jump":return{...u,jumps:[...u.jumps,{index:t,position:r.position}]};case"Close":return{...u,closed:r.value};default:return u}}function cp(n,e,t){
switch(e.kind){case"Name":return{...n,name:e.value};case"Topic":return{...n,topic:e.value};case"History":return{...n,full_since:e.value==="Full"?n.full_since??t:null};case"RetentionS":return{...n,retention_s:e.
value};case"KeysOpen":return{...n,keys_open:e.value};case"Rule":return n;case"Later":{let r=n.extensions.filter(({tag:o})=>o!==e.value.tag),s=e.value.value.length>0?[...r,e.value].sort((o,i)=>o.tag-i.
tag):r;return y(zu(s),"Settings"),{...n,extensions:s}}case"Key":{let r=new Map(n.keys);return e.value?r.set(e.name,e.value):r.delete(e.name),y(Jg(r),"Settings"),{...n,keys:r}}}}function nx(n,{recovery:e,number:t}){return{recovery:x.appointment([n,e]).slice(0,32),number:t}}function HS({author:n,annex:{signer:e}},t,r,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?nx(n,e.value):o;return{role:"Member",joined:t,joined_at:r,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function US(n,e,t,r,s){let[{author:o,content:i,annex:a},
c]=[t,tr(t)],l=(u,h)=>{let d=n.get(u);d&&n.set(u,{...d,...h(d)})};c&&n.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&n.set(i.kind==="Add"?i.user:o,HS(t,r,s,e.full_since??r));let f=a.
covers[0]?{position:r,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:nx(i.user,i.certificate),...i.
certificate.number>0&&{demoted:r,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:r}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>Yn?r:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function rx(n,e,t){let r=e;for(let{entry:o,index:i,header:a}of t)o&&(r=uf(r,o,i),US(n,r,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?Po(o.content):[]).map(o=>Nt(
r.jumps,o)));for(let[o,i]of n)i.naming&&s.has(i.naming.position)&&n.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function sx(n){let e=x.mapLeaf(Zn),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??
ce;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return x.mapBranch([i(0n),i(1n)])},r=[...n].map(([s,o])=>({path:BigInt(`0x${x.mapPath(s)}`),leaf:e([s,Fs(o)])}));return t(r,255n)}async function lp(n,e,t){let[r,s,o]=[await n.read(t,it(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",F()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await n.read(t,it(0));if(!a.continues(
r.numbering))return lp(n,e,t);let[c,l]=[r.state.tip.tree.size,i.tip.tree.size];for await(let u of n.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new U("NoAccess");
if(rx(s,r.state.settings,o),sx(s)!==i.tip.roots.roster)throw[...i.settings.extensions,...o.flatMap(({entry:h})=>_o(h))].length>0?new ut:new se([new nt("the group's authority",new Ee("Rows"))]);return{
head:{...i.head,position:a.position(i.head.position)},members:new Map([...s].map(([u,h])=>[u,ri(h,a)]))}}async function ox(n,e){let t=[];for(let r of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===r);t.push(...await DS(n,r,s).catch(()=>[]))}return t}async function DS({reader:n},e,t){let r=new Map(
t.map(i=>[Lt(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=fs;;){let{page:a}=await n.read(e,{kind:"Before",end:i,count:O.slots},F());for(let{header:c}of a)r.delete(c.author);if(!a[0]||
a[0].header.time<s-O.deadlineS)break;i=a[0].position}let{member:o}=await n.read(e,it(0),F());return o.floor===0n||o.joined_at<s-Ir?[...r.values()]:[]}var ii=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,r=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=r?this.
failure:null],c=a?r+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ht(l,c,t))throw a?.error;s=!0}return s}run(e){let t=r=>{this.running=null,r instanceof
se?this.failure={at:performance.now(),error:r}:r===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};async function ix(n,e){if(e.length===0||e.some(({entry:s})=>s.author!==n.userKey))return!1;let t=()=>{throw new Ee("Shape")},r=await n.ask({kind:"Withdraw",value:e},t,{signal:F()}).catch(s=>s);if(!(r instanceof
U&&r.refusal==="Withdrawn"))return!1;for(let s of e)ef(n.record,s,"Withdrawn");return!0}var FS=16,da={ms:1e3,leastBytes:65536,mostBytes:983040},hf=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=da.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,r){let s={enter:null};return this.calls.splice(r?this.calls.indexOf(r):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,r,s){return new Promise(
(o,i)=>{let a=re(It,e),c=We(fc(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:r,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=FS)return;let r=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==In(f.entry.entry)||a&&!h||([i,a]=[In(f.entry.entry),h],s.length===O.entries||o+f.bytes>r&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:r}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,r,s)&&(s=this.restartLimits())}catch(i){if(r.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof se&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),r.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:r},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,r.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*da.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,da.leastBytes),da.mostBytes)}catch(c){if(r.signal.aborted)
return;if(!(c instanceof Xt||c instanceof yt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,r){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(r.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:r})=>r.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(r=>r.since<=t)}fail(e,t){let r=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>r.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=da.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var pa=5,pf=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:r}=e.user;this.timing=new ii(r),this.writes=new hf({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>ox(e,s),now:()=>e.requester.time.guess()},r)}write(e,t){df(t);let r=Ce(Nn,re(Nn,t));if(r.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,r,o));if(!on(r))return this.writeSigned(this.signOwn(e,r));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,r,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
df(t);let r=Ce(Nn,re(Nn,t));return this.writes.hold(s=>ly(this.parts,e,r.ranges).then(()=>this.writePurge(e,r,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(r=>this.signOwn(e,r)))}writeTied(e,t,r,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,aw(c,t,r))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,r){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),r)}catch(o){if(!(o instanceof U&&o.refusal==="WrongTurn"&&s<pa))throw o}}async writePurge(e,t,r){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),r)}catch(i){if(!(i instanceof U&&["NoSuchTarget","Guarded"].includes(i.refusal)))throw i;await o.read(e,it(0),F());
let a={...t,ranges:await jl(this.parts,e,t.ranges)};if(sa(a,t)||(tf(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),r)}}async writeSigned(e,t){let{requester:r}=this.
parts,s=[],o=({stream:c,entry:l},f)=>r.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=r.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[In(c.entry),r.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Mn(s[0],a);return a}signOwn(e,t){let r=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,r&&Bl(t))}async sign(e,t,r=!1){df(t),re(b,e);let{requester:s,reader:o}=this.parts;if(an(t)){let{state:c}=await o.read(
e,it(0),F());return s.signEntry(e,t,null,Kc(c.tip.tree.size))}let i=c=>on(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,F()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!on(t))return s.signEntry(e,t,r?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:Pi)}async submit(e){if(e.length<1||e.length>O.entries)throw new RangeError(`submit 1 to ${O.entries} entries`);for(let t of e)df(t.entry.content),re(It,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let r=await e.catch(async s=>{if((s instanceof Bt||s instanceof yt)&&await ix(this.parts.requester,t))throw s;
let o=[se,Jt,An,ut,Xt,Bt,yt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new Kt(t,s):s});for(let s of r)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:s.index});
return r}async send(e,t,r){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.filter(({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>_l(u.content))&&(await i.repeat(),s.fates.firstUndecided()))
throw new cn;let c=a.filter(u=>_y(s.record,u,ca(this.parts,u.stream)));for(let u of c)i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.
submit(e,{signal:t,limitMs:r},!0);return await i.notePurged(e,f),l&&await o.persistRecord().catch(()=>{}),f}async endLateLeaves(e){let{group:t}=e,{requester:r,reader:s}=this.parts;for(let o of r.record.
all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===t||py(e).includes(i))||c===null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(F()),h=i===t?Ir+1:0;if(f.some(
({state:p})=>p.head.stream===i)&&u.value.time+h<=a.entry.deadline){let[p]=await this.submit([a]);if(typeof p=="string"&&!Pl(p))throw Mn(a,p)}r.record.change(o,qn(o))}}};function df(n){if(!Bo(n))throw new RangeError(
"the content is beyond the protocol's limits")}var mf=class{addHint(e){if(!fn(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(F()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return lp(this,this.parts.reader,e)}async create(e){
let[{user:t},[r]]=[this.parts,(await _n(this.parts)).records],s=r?.kind==="Genesis"&&Wc(r.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof U&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await ua(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let r=0;;r++){let{entry:s}=await this.sign(ce,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:kr(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||r===pa)throw Mn(o,i)}}async invite(e=[this.id],t={}){let{validForS:r=7*86400,uses:s=null}=t;if(e.length<1||e.length>O.entries)throw new RangeError(`a link in\
vites to 1 to ${O.entries} streams`);if(!(r>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Qt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(r),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new et]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new sr(u[0].reason):u[0].reason;
return ax(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async lastingInvite(e={}){if((await this.read(this.id,it(0))).member.role!=="Owner")throw new U("NotAllowed");let t=await this.invite([
this.id],{validForS:2**32-1,...e});return await this.keepInvite(new et(Fn(t).invites[0]?.[1]).public).catch(r=>{throw new sr(r)}),t}keepInvite(e,t=!0){return this.write(this.id,{kind:"KeepInvite",key:e,
is_lasting:t})}async link(e){return ax(this.parts,await Qt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,r){return this.write(e,{kind:"PauseInvite",key:t,is_paused:r})}rateInvite(e,t,r){
return this.write(e,{kind:"RateInvite",key:t,per_minute:r})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Dec\
line"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,r){return this.write(e,{kind:"Message",content_type:t,body:r})}async retract(e,t){return this.writer.writeOnceKnown(e,ap(this,this.parts.requester,
e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.
write(e,{kind:"Unban",user:t})}async timeOut(e,t){return this.write(this.id,{kind:"Timeout",user:e,for_s:Math.min(Math.ceil(t),2**32-1)})}liftTimeout(e){return this.timeOut(e,0)}async timeoutOf(e){let{
value:t}=await this.parts.reader.list(this.id,"Timeouts",F(),{from:x.mapPath(e),rows:1}).next(),r=t?.rows.find(([s])=>s===e)?.[1]??0;return await this.time()<r?r:null}async timeouts(){let e=[];for await(let r of this.
list(this.id,"Timeouts"))y(e.push(r)<=2*O.timeouts,"Rows");let t=await this.time();return new Map(e.filter(([,r])=>t<r).sort(([,r],[,s])=>r-s))}setRole(e,t,r){return this.write(e,{kind:"SetRole",user:t,
role:r})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.
server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function ax({user:n,directory:e},{chain:t,homes:r},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.
find(({server:u})=>u===i.server)??[],n.homeHint??[],r].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return zo({group:o,tenure:i.number,hints:f.slice(0,O.hints),invites:s,last:a,
web:e.card?.value.web??null})}var jS=4096,gf=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(y(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function cx({entry:n,settingsRoot:e}){if(!(n?.content.kind!=="Set"||n.content.value.kind!=="History"))return{isFull:n.content.value.value==="Full",
rootAfter:e}}function lx(n,e){return n&&e?e.isFull===(n===e.rootAfter):void 0}var wf=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:r},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new gf(l?.retentionS,"Ent\
ry"),h=new gf(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,cx(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(lx(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(r.retention_s),h.claim(r.full_since!==null)),m.index===o&&o>0n&&!te(t.stream)&&h.claim(s<o);let v=this.edges.get(m.id);u.claim(v?.retentionS),h.claim(v?.isFull),h.claim(lx(d,v?.next))}this.edges.
size>=jS&&this.edges.clear();let p=cx(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var fp=O.slots,qS=64,fx=M(S({stream:b,position:j,id:b,users:M(oe(_,pe))})),yf=class{last;users;constructor(e=null,t=new Map){this.last=e,this.users=t}check({header:e,entry:t,position:r,id:s},o){let{last:i,
users:a}=this;if(i&&r<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===fp)&&a.clear(),this.last={position:r,id:s},!t))return;let[{author:c,content:l},f]=[t,tr(t)],u=Vl(t)!==null&&!(l.kind===
"Set"&&l.value.kind==="Key");y(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Member"?a.set(l.user,!0):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():
f&&a.set(f,a.get(f)??!1)}},ur=class{entries=new es;rights=new Map;deposed=new Map;settings=new wf;check(e,t){for(let r of t){this.checkOnce(e,r),this.checkRight(e,r);let s=this.deposed.get(r.stream)??
new yf;this.deposed.set(r.stream,s),s.check(r,e.tenures[r.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.page),this.settings.check(e,t)}saved(){return[...this.deposed].flatMap(([e,{last:t,users:r}])=>{
let s=[...r].sort((o,i)=>Number(i[1])-Number(o[1])).slice(0,qS);return t&&r.size>0?[{stream:e,...t,users:s}]:[]})}recall(e){for(let{stream:t,position:r,id:s,users:o}of e)(this.deposed.get(t)?.last?.position??
-1n)<r&&this.deposed.set(t,new yf({position:r,id:s},new Map(o)))}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:r,position:s}){if(t.tenure!==e.current.number||r&&Ni(
r.content))return;let o=`${t.tenure} ${t.entry} ${t.author}`;y((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(fp)}checkRight(e,{header:t,entry:r,stream:s,id:o}){t.position===
0n&&!te(s)&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Yu});let i=this.rights.get(s);if(i?.last===t.previous){if(r){let[a]=e.records,c=s===e.group&&a?.
kind==="Genesis"?a.charter.value.owner:void 0,l=r.author===e.tenures[t.tenure]?.key;y(KS(i,r,c)||l&&$S(i,r),"Entry"),GS(i,r)}i.last=o,i.roles.size>fp&&this.rights.delete(s)}}};function KS({roles:n,retentionS:e,
rules:t},{author:r,content:s},o=r){return s.kind==="Create"?r===o:s.kind==="Expire"?s.retention_s===e:s.kind==="Later"?!0:yy(t,s,n.get(r)??"Member")?!1:Wl(s)?n.get(r)==="Owner":!WS(s)||n.has(r)}function $S({
roles:n,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let r=e.heir?e.heir===t.user:n.size===0||n.has(t.user);return![...n.values()].includes("Owner")&&r}function WS(n){return n.kind==="Se\
t"?n.value.kind!=="Key":n.kind==="Channel"||n.kind==="Timeout"?!0:["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(n.kind)}function GS(n,e){let[{roles:t},
{author:r,content:s},o]=[n,e,tr(e)];if(n.rules=$l(n.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(r,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,
s.role),s.kind==="PassOwnership"&&t.has(r)&&t.set(r,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,
"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(n.retentionS=s.value.value)}var ma=1024,VS={Message:256,Removal:1024,Other:256,Unlanded:256},zS=262144,ux=S({items:M(ty),madeWay:j}),ai=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(us(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(x.author([e,t.salt_hash])):void 0}add(e,t){let r=this.all().filter(({isPlain:s})=>!s);if(r.filter(dt).length>=ma)throw new RangeError(`${ma} entries are waiting in the outbo\
x already`);if(r.filter(Js).length>=ma)throw new RangeError(`${ma} items of the outbox have failed; retry or discard some`);this.push(oa(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(us(t),t),this.changed(),t}change(e,t){let r=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!r)return;let s={...e,...t},o=s.signings+Number(dt(e)&&Js(s));this.byKey.set(us(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let r=e(t);r&&this.change(t,r)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[r,s]=[this.all(),new Map(e.map(i=>[us(i),i]))],o=Je((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,ny(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=Je(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[Je(this.madeWay,t),Je(this.end,o)],this.trim(),(r.length!==this.byKey.size||this.all().some((i,a)=>i!==r[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
r,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?dt(s)&&pn(s):dt(s)||Js(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",Hl(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>VS[o];(s.isPlain?c:t>ma)?(this.madeWay=Je(this.madeWay,s.number+1n),this.byKey.delete(r)):s.addressed&&(c||i>0&&a.bytes>zS)&&this.byKey.set(r,{...s,...Xs})}}};var XS=S({record:b,position:j,time:C,addressed:It,bytes:C}),dx=S({own:M(XS),outbox:M(S(jd))});function hx({record:n,position:e,time:t,addressed:r}){return{position:e,time:t,stream:r.stream,record:n}}function px({
own:n,outbox:e}){let[t,r]=[new ai,new Map(n.map(s=>[Lt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,r.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[hx(a)]:[];o.kind==="Sent"&&(l=ia(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?ra(c.entry.content):"Messa\
ge";t.push({...s,...qd,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of n)la(t,s.addressed,hx(s));return t.saved()}var mx=S({first:C,last:C});var gx=7,wx={group:b,chain:Vt,hints:M(Ae)},yx={...wx,heads:M(Qi),receipts:M(Qi),cursors:M(oe(b,aa))},xx={...yx,isResumed:pe,left:M(oe(b,j))},vx={...xx,own:M(b),statements:M(ie(zt)),unused:C,silences:M(
oe(_,mx))},bx={...vx,left:M(oe(b,aa)),losses:F0},kx={...bx,record:ux,markers:M($i),trails:M(oe(b,dy))},Sx=S({...kx,erased:Cy,deposed:fx}),JS=S({...kx,readers:M(oe(C,C))}),YS=S({...bx,lists:dx,markers:M(
$i)}),ZS=S(vx),QS={numberings:[],aside:[]},eE=S(xx),tE=S(yx),nE=S({...wx,heads:M(Xr),cursors:M(oe(b,j))});function ro({heads:n,receipts:e,own:t,statements:r}){let s=new Map(r.flatMap(a=>Tn(a).map(({id:c})=>[
`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:n.map(i),receipts:e.map(i)}}function xf(n){return Vo.encode(re(oe(pt,Sx),
[gx,{...n,unused:0}]))}function hp(n){try{let e=Vo.decode(n.trim());if(e[0]===gx)return Ce(Sx,e.subarray(1));if(e[0]===6)return{...Ce(JS,e.subarray(1)),erased:[],deposed:[]};if(e[0]===5){let{lists:t,...r}=Ce(
YS,e.subarray(1));return{...r,record:px(t),trails:[],erased:[],deposed:[]}}if(e[0]===4)return Ex(Ce(ZS,e.subarray(1)));if(e[0]===3)return up(Ce(eE,e.subarray(1)));if(e[0]===2){let t=Ce(tE,e.subarray(1));
return up({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ce(nE,e.subarray(1)),r=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:r})),o=Ox(t.cursors);
return up({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it is from another version")}function up(n){return Ex({...n,own:n.
receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function Ex(n){return{...n,left:Ox(n.left),losses:QS,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[],deposed:[]}}function Ox(n){
return n.map(([e,t])=>[e,Kn(t)])}var Ax=72,rE=O.deadlineS-60;function Mx({homeHint:n},e){let t=[...n?[n]:[],...e.filter(({server:r})=>r!==n?.server)];return{heads:[],homes:t.slice(0,O.mandateHomes),statements:[]}}var dp=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function sE({requester:n},e,t){
let r=n.record.all().filter(i=>Ht(i)?.kind==="Leave"),s=({stream:i,position:a})=>r.some(c=>c.stream===i&&c.landings.some(l=>n.losses.indexOf(i,l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));
return[...new Set(e.filter(i=>!te(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function Rx(n,e,t,r){let{requester:s,reader:o,directory:i}=n,{value:a,hangUp:c}=await s.ask({kind:"He\
ads"},ti,{signal:F()});c();let{heads:l,receipts:f}=ro(o.saved()),u=f.toSorted((v,k)=>(k.statement?.value.time??0)-(v.statement?.value.time??0)),h=[...l,...u].filter(v=>v.tenure===t&&v.id!==ce),d=sE(n,
h,a.answer.statement.value).filter(v=>!r(v));if(d.length>0)throw new dp(d);let[p,m]=[[],new Set],g=O.mandateHeads*Ax;for(let{stream:v,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){
if(k?.value.tenure!==t||m.has(v))continue;let[E,{length:A}]=[oE(k.value,s.time.guess()),re(ie(zt),k)];if(!(!E.includes(v)||A>g)){g-=A;for(let L of E)m.add(L);if(p.push(k)===O.mandateStatements)break}}
let w=new Set(p.flatMap(Tn).map(({id:v})=>v));return{...e,statements:p,heads:h.filter(({id:v})=>!w.has(v)).slice(0,g/Ax)}}function oE(n,e){let{heads:t,request:r,tenure:s,time:o}=n,i=r?t.map(({stream:c})=>({
stream:c,time:o})):[],a=Zi(n).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+rE).map(({stream:c})=>c)}var vf=5e3,iE=1024;async function ga(n,e,t){try{return await t()}catch(r){if(r instanceof se&&await pp(n,e))return t();throw r}}async function pp(n,e){let t=n.directory.chain?.current;return t?.server===
e.server&&bf(n,t.number,e,F())}async function Cx(n,e,t){let r=i=>n.requester.learnTime(i),s=async i=>{await bf(n,e,t,i).catch(()=>!1)||await mp(n,e,t,i)},o=i=>[r(i),s(i).then(()=>r(i))];await ga(n,t,()=>ht(
o,1/0,F()))}async function mp(n,e,t,r){do await xt(vf,r);while(!await bf(n,e,t,r))}async function Tx(n){let{chain:e,card:t}=n.directory,[r,s]=e?.tenures.slice(-2)??[];if(!r||!s||!t||s.copied!==null||r.
server===s.server||n.directory.isServedAfter(r.number))return;let o={...t.value.hint,web:t.value.web};for(let i of[n.user.key.first,n.directory.invite])if(i&&await bf(n,s.number,o,F(),i))return}async function bf(n,e,t,r,s=null){
let{user:o,directory:i}=n,a=i.chain?.tenures[e-1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await Lx(n,o.links.to(a,l),{tenure:e-
1,parcel:h,member:s},r);return d?.kind==="Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<iE;h++){let d=await Lx(n,Wt(n,t),{tenure:e,parcel:u,member:s},r);if(d?.kind==="Ch\
ain")return i.learn(d.value,t.server).tenures[e]?.server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function Lx(n,e,t,r){let s=await _n(n),o={server:e.server,group:s.
group,...t,member:t.member?.public??null},a={kind:"Deliver",value:(t.member??mn(n.user,s)).signed(x.delivery,o)};return(await ht(l=>[e.call(a,{signal:l}).catch(()=>null)],n.user.timeLimitMs+vf,r))?.first??
null}function Me(n,e){return n<<e|n>>>32-e}function gp(n,e,t,r,s){let o=ed(n,e,!1);if(e&&(ns(o,t)||ns(o,r)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&ns(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Ix=4194304,en=1/4194304,aE=1/4294967296;function _x(n,e){let t=0;for(let o=0;o<5;o++){let i=n[e+o]+t;t=Math.floor(i*en),n[e+o]=i-t*Ix}let r=n[e+5]+t;t=Math.floor(r/1048576),n[e+5]=r-t*1048576;let s=n[e]+t*5;t=Math.floor(s*en),n[e]=s-t*Ix;for(let o=1;o<
5;o++){let i=n[e+o]+t;t=i>>>22,n[e+o]=i&4194303}r=n[e+5]+t,t=r>>>20,n[e+5]=r&1048575,s=n[e]+t*5,t=s>>>22,n[e]=s&4194303,n[e+1]+=t}function cE(n){let e=n[6],t=n[7],r=n[8],s=n[9],o=n[10],i=n[11],a=20*t,
c=20*r,l=20*s,f=20*o,u=20*i;n[12]=e*e+t*u+r*f+s*l+o*c+i*a,n[13]=e*t+t*e+r*u+s*f+o*l+i*c,n[14]=e*r+t*t+r*e+s*u+o*f+i*l,n[15]=e*s+t*r+r*t+s*e+o*u+i*f,n[16]=e*o+t*s+r*r+s*t+o*e+i*u,n[17]=e*i+t*o+r*s+s*r+
o*t+i*e,_x(n,12)}function wp(n,e,t){let r=n[0],s=n[1],o=n[2],i=n[3],a=n[4],c=n[5],l=n[6],f=n[7],u=n[8],h=n[9],d=n[10],p=n[11],m=n[12],g=n[13],w=n[14],v=n[15],k=n[16],E=n[17],A=20*f,L=20*u,I=20*h,N=20*
d,H=20*p,G=20*g,T=20*w,ne=20*v,ee=20*k,q=20*E;for(let V=0;V<t;V+=8){let R=e[V],D=e[V+1],$=e[V+2],W=e[V+3],ae=e[V+4],ue=e[V+5],le=e[V+6],Oe=e[V+7];r+=R&4194303,s+=(R>>>22|D<<10)&4194303,o+=(D>>>12|$<<20)&
4194303,i+=$>>>2&4194303,a+=($>>>24|W<<8)&4194303,c+=W>>>14|262144;let Ie=ae&4194303,at=(ae>>>22|ue<<10)&4194303,qe=(ue>>>12|le<<20)&4194303,Qe=le>>>2&4194303,$e=(le>>>24|Oe<<8)&4194303,lt=Oe>>>14|262144,
Ft=r*m+s*q+o*ee+i*ne+a*T+c*G+Ie*l+at*H+qe*N+Qe*I+$e*L+lt*A,kt=r*g+s*m+o*q+i*ee+a*ne+c*T+Ie*f+at*l+qe*H+Qe*N+$e*I+lt*L,Gr=r*w+s*g+o*m+i*q+a*ee+c*ne+Ie*u+at*f+qe*l+Qe*H+$e*N+lt*I,Os=r*v+s*w+o*g+i*m+a*q+
c*ee+Ie*h+at*u+qe*f+Qe*l+$e*H+lt*N,lo=r*k+s*v+o*w+i*g+a*m+c*q+Ie*d+at*h+qe*u+Qe*f+$e*l+lt*H,fo=r*E+s*k+o*v+i*w+a*g+c*m+Ie*p+at*d+qe*h+Qe*u+$e*f+lt*l,uo=Ft*en|0,ho=kt*en|0,po=Gr*en|0,mo=Os*en|0,Uu=lo*en|
0,Du=fo*en|0,ja=(Ft&4194303)+Du*20,qa=(kt&4194303)+uo,Ka=(Gr&4194303)+ho,As=(Os&4194303)+po,Re=(lo&4194303)+mo,Le=(fo&4194303)+Uu;r=(ja&4194303)+(Le>>>22)*20,s=(qa&4194303)+(ja>>>22),o=(Ka&4194303)+(qa>>>
22),i=(As&4194303)+(Ka>>>22),a=(Re&4194303)+(As>>>22),c=(Le&4194303)+(Re>>>22)}n[0]=r,n[1]=s,n[2]=o,n[3]=i,n[4]=a,n[5]=c}function kf(n,e,t,r,s,o=262144){let i=n[6],a=n[7],c=n[8],l=n[9],f=n[10],u=n[11],
h=20*a,d=20*c,p=20*l,m=20*f,g=20*u,w=n[0]+(e&4194303),v=n[1]+((e>>>22|t<<10)&4194303),k=n[2]+((t>>>12|r<<20)&4194303),E=n[3]+(r>>>2&4194303),A=n[4]+((r>>>24|s<<8)&4194303),L=n[5]+(s>>>14|o),I=w*i+v*g+
k*m+E*p+A*d+L*h,N=w*a+v*i+k*g+E*m+A*p+L*d,H=w*c+v*a+k*i+E*g+A*m+L*p,G=w*l+v*c+k*a+E*i+A*g+L*m,T=w*f+v*l+k*c+E*a+A*i+L*g,ne=w*u+v*f+k*l+E*c+A*a+L*i,ee=I*en|0,q=N*en|0,V=H*en|0,R=G*en|0,D=T*en|0,$=ne*en|
0,W=(I&4194303)+$*20,ae=(N&4194303)+ee,ue=(H&4194303)+q,le=(G&4194303)+V,Oe=(T&4194303)+R,Ie=(ne&4194303)+D;n[0]=(W&4194303)+(Ie>>>22)*20,n[1]=(ae&4194303)+(W>>>22),n[2]=(ue&4194303)+(ae>>>22),n[3]=(le&
4194303)+(ue>>>22),n[4]=(Oe&4194303)+(le>>>22),n[5]=(Ie&4194303)+(Oe>>>22)}function yp(n,e,t,r,s,o){e&=268435455,t&=268435452,r&=268435452,s&=268435452,n.fill(0,0,6),n[6]=e&4194303,n[7]=(e>>>22|t<<10)&
4194303,n[8]=(t>>>12|r<<20)&4194303,n[9]=r>>>2&4194303,n[10]=(r>>>24|s<<8)&4194303,n[11]=s>>>14,o&&cE(n)}function Bx(n,e,t,r){_x(n,0);let s=n[0],o=n[1],i=n[2],a=n[3],c=n[4],l=n[5],f=s+5,u=f>>>22;f&=4194303;
let h=o+u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,v=~w;s=s&v|f&w,o=o&v|h&w,i=i&v|d&w,a=a&v|
p&w,c=c&v|m&w,l=l&v|g&w;let k=0;for(let E=0;E<4;E++){k=(E===0?(s|o<<22)>>>0:E===1?(o>>>10|i<<12)>>>0:E===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[E]+Math.floor(k*aE);let L=k|0;t[r+E*4]=L,t[r+E*4+
1]=L>>>8,t[r+E*4+2]=L>>>16,t[r+E*4+3]=L>>>24}}function wa(n,e,t,r,s,o=20){let i=n[0],a=n[1],c=n[2],l=n[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],v=s,k=t[0],E=t[1],A=t[2],L=i,I=a,N=c,H=l,G=f,T=u,ne=h,ee=d,q=p,V=m,R=g,D=w,$=v,W=k,ae=E,
ue=A;for(let Oe=0;Oe<o;Oe+=2)L=L+G|0,$=Me($^L,16),q=q+$|0,G=Me(G^q,12),L=L+G|0,$=Me($^L,8),q=q+$|0,G=Me(G^q,7),I=I+T|0,W=Me(W^I,16),V=V+W|0,T=Me(T^V,12),I=I+T|0,W=Me(W^I,8),V=V+W|0,T=Me(T^V,7),N=N+ne|
0,ae=Me(ae^N,16),R=R+ae|0,ne=Me(ne^R,12),N=N+ne|0,ae=Me(ae^N,8),R=R+ae|0,ne=Me(ne^R,7),H=H+ee|0,ue=Me(ue^H,16),D=D+ue|0,ee=Me(ee^D,12),H=H+ee|0,ue=Me(ue^H,8),D=D+ue|0,ee=Me(ee^D,7),L=L+T|0,ue=Me(ue^L,
16),R=R+ue|0,T=Me(T^R,12),L=L+T|0,ue=Me(ue^L,8),R=R+ue|0,T=Me(T^R,7),I=I+ne|0,$=Me($^I,16),D=D+$|0,ne=Me(ne^D,12),I=I+ne|0,$=Me($^I,8),D=D+$|0,ne=Me(ne^D,7),N=N+ee|0,W=Me(W^N,16),q=q+W|0,ee=Me(ee^q,12),
N=N+ee|0,W=Me(W^N,8),q=q+W|0,ee=Me(ee^q,7),H=H+G|0,ae=Me(ae^H,16),V=V+ae|0,G=Me(G^V,12),H=H+G|0,ae=Me(ae^H,8),V=V+ae|0,G=Me(G^V,7);let le=0;r[le++]=i+L|0,r[le++]=a+I|0,r[le++]=c+N|0,r[le++]=l+H|0,r[le++]=
f+G|0,r[le++]=u+T|0,r[le++]=h+ne|0,r[le++]=d+ee|0,r[le++]=p+q|0,r[le++]=m+V|0,r[le++]=g+R|0,r[le++]=w+D|0,r[le++]=v+$|0,r[le++]=k+W|0,r[le++]=E+ae|0,r[le++]=A+ue|0}var Ur=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Gt=new Uint32Array(8),Wn=new Uint32Array(3),ms=new Uint32Array(4),lE=ms.subarray(1),gs=new Uint8Array(64),Ze=new Uint32Array(gs.buffer),
Kx=new Uint8Array(4096),Px=new Int32Array(Kx.buffer),Dr=new Float64Array(18),so=new Uint32Array(4),xp=new Uint8Array(16);function bt(n,e){return n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24}var fE=4294967294*64;function Nx(n){if(n>fE)throw new Error("arx: counter overflow")}function Hx(n,e,t){n.length!==32&&Pt(n,32,"arx key");for(let r=0;r<
8;r++)Gt[r]=bt(n,r*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let r=0;r<4;r++)ms[r]=bt(e,r*4);wa(Ur,Gt,lE,Ze,ms[0]),Gt[0]=Ze[0]-Ur[0]|0,Gt[1]=Ze[1]-Ur[1]|0,Gt[2]=
Ze[2]-Ur[2]|0,Gt[3]=Ze[3]-Ur[3]|0,Gt[4]=Ze[12]-ms[0]|0,Gt[5]=Ze[13]-ms[1]|0,Gt[6]=Ze[14]-ms[2]|0,Gt[7]=Ze[15]-ms[3]|0,Wn[0]=0,Wn[1]=bt(e,16),Wn[2]=bt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");Wn[0]=bt(e,0),Wn[1]=bt(e,4),Wn[2]=bt(e,8)}}function Ux(n,e){let t=n.length,r=t-t%64,s=1;if(r>0)if(or&&((n.byteOffset|e.byteOffset)&3)===0){let i=Ui(n),a=Ui(e),c=r/4;for(let l=0;l<
c;l+=16,s++){wa(Ur,Gt,Wn,Ze,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Ze[f]}}else for(let i=0;i<r;i+=64,s++){wa(Ur,Gt,Wn,Ze,s),or||Fi(Ze);for(let a=0;a<64;a++)e[i+a]=n[i+a]^gs[a]}let o=t-r;if(o>0){wa(Ur,Gt,
Wn,Ze,s),or||Fi(Ze);for(let i=0;i<o;i++)e[r+i]=n[r+i]^gs[i]}}function Dx(n){let e=n.length,t=0;if(e>=128&&or){let o=e-e%32;if((n.byteOffset&3)===0)wp(Dr,new Int32Array(n.buffer,n.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Kx.set(n.subarray(t,t+i)),wp(Dr,Px,i>>>2),t+=i}Px.fill(0)}}let r=e-e%16;for(;t<r;t+=16)kf(Dr,bt(n,t),bt(n,t+4),bt(n,t+8),bt(n,t+12));let s=e-r;if(s>0){Ze.fill(
0,0,4);for(let o=0;o<s;o++)gs[o]=n[r+o];kf(Dr,bt(gs,0),bt(gs,4),bt(gs,8),bt(gs,12))}}function Fx(n,e,t,r,s){let o=e?e.length:0,i=or&&(n.length>=128||o>=128);if(s){for(let a=0;a<4;a++)so[a]=bt(s,16+a*4)>>>
0;yp(Dr,bt(s,0),bt(s,4),bt(s,8),bt(s,12),i)}else wa(Ur,Gt,Wn,Ze,0),so[0]=Ze[4],so[1]=Ze[5],so[2]=Ze[6],so[3]=Ze[7],yp(Dr,Ze[0]|0,Ze[1]|0,Ze[2]|0,Ze[3]|0,i);o>0&&Dx(e),n.length>0&&Dx(n),kf(Dr,o|0,Math.
floor(o/4294967296)|0,n.length|0,Math.floor(n.length/4294967296)|0),Bx(Dr,so,t,r)}function jx(n){Gt.fill(0),Wn.fill(0),ms.fill(0),Ze.fill(0),Dr.fill(0),so.fill(0),n&&xp.fill(0)}function qx(n){return n===
void 0?void 0:Pt(n,void 0,"AAD").subarray(0,n.length)}function uE(n){return(e,t,r,...s)=>(ji(s,!0),{encrypt(o,i){let a=qx(r),c=o.length;Nx(c);let l=gp(c+16,i,e,t,a),f=l.subarray(0,c);try{Hx(e,t,n);let u=o;
return i&&ns(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),Ux(u,f),Fx(f,a,l,c),l}finally{jx(!1)}},decrypt(o,i){let a=qx(r),c=o.length-16;Nx(c);let l=gp(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(Hx(e,t,n),Fx(f,a,xp,0),!Yc(u,xp))throw new Error("invalid tag");let h=f;return i&&ns(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),Ux(h,l),l}finally{jx(!0)}}})}var $x=Zc({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},uE(!1));var hE="00".repeat(64),dE=oe(b,M(be));function Ef(n){return{...n,entries:n.entries.slice(0,1)}}var Sf=class{to;#e;#t;constructor(e,t=new et){this.to=e,this.#e=t.public;try{let r=xr.utils.toMontgomerySecret(
He(t.exportSeed()));this.#t=We(Fg.getSharedSecret(r,xr.utils.toMontgomery(He(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Ef(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),r=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:hE}}:c),s=re(dE,[x.submit({...e,entries:r}),t]),o=x.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=$x(He(o),new Uint8Array(12)).
encrypt(Mt(re(C,s.length),s));return{...e,entries:r,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function pE(n,e,t){if(t.kind==="Chain"){let{card:o}=t.value;return[...Rn.claimsIn(n,e,t.value),...o?[Md(o)]:[]]}let r=t.kind==="Verdicts"?t.value:"statement"in t?t.statement:null,s=r&&e?.tenures[r.value.
tenure];return s?[rn(s.key,x.statement,r)]:[]}async function Of(n,e,t){try{yr||await zg(pE(n,e,t))}catch(r){if(!(r instanceof Ee))throw r}}function Wx(n,e,{head:t,known:r,page:s,settings:o}){let i=s&&mE(new ps(n,o.jumps),e,s),a=t??i;return a?[r&&{start:r.header.position,before:r.peaks,ids:[vt(r.header).id],closing:r.closing},i].flatMap(l=>l?
[{...l,header:a.header,peaks:a.peaks}]:[]):[]}function mE(n,e,t){try{let{commits:r,lastRun:s}=n.walk(e,t),[o,i]=[s.tree.size,r.at(-1)?.header],a=r.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.
map(({hash:h})=>h),[l,f]=[c(s.tree),c(Gx(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(r){if(r instanceof Ee)return null;throw r}}function Gx(n,e){
return e.reduce((t,r)=>t.push(r),n)}function Vx({header:n,peaks:e,start:t,before:r,ids:s,closing:o}){let[i,a]=[cr.EMPTY.fill(n.position,e),cr.EMPTY.fill(t,r)];return!a||i?.root()!==n.tree?!1:i.push(vt(
n).id).descendsFrom(Gx(a,s),o)}function Af({header:n,start:e,ids:t},{stream:r,position:s,id:o}){return r===n.stream&&(t[Number(s-e)]??o)!==o}function zx(n){let e=Ce(Jr,n),t=Rn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return y(p&&m,"Signatur\
e"),y(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[Rl(t,e.first),Rl(t,e.second)],
d=gE(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return y(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Cr([],p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let r=Rl(t,e.statement),{tenure:s}=r.value,{stream:o,entry:i}=e.seal,a=i.content;y(a.kind==="Seal","NoConflict");let c=sn(t.group,o,i);y(i.author===t.tenures[s]?.key&&Dn(i.author,c,i.signature),"Signa\
ture");let l=Tn(r).find(u=>u.stream===o&&u.position>a.position);y(l,"NoConflict");let f=Cr([],t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function vp(n){return x.precedents(
n).slice(0,32)}function gE(n,e,t){if(t.kind==="OtherPast")return yE(n,e,t.past);if(t.kind!=="Rollback")return wE(n,e);let[{ask:r,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(n.signature)&&x.nonce(vp(s)).startsWith(r.nonce)&&o===x.ask(r)&&i===n.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return Tn(n).find(f=>c&&l(f))}function wE(n,e){
let t=Tn(e);return Tn(n).find(({stream:r,position:s,id:o})=>t.some(i=>i.stream===r&&i.position===s&&i.id!==o))}function yE(n,e,t){let r=vt(t.header),s=e.value.heads.some(o=>Cn(o,r))&&Vx(t);return Tn(n).
find(o=>s&&Af(t,o))}var xE=4096,Mf=class{receipts=new Tl;disputed=new Map;hindsight=new ur;proof=null;rollback=null;heads=new es;record(e,t,r=[]){let{tenure:s}=t.value;for(let o of Tn(t))this.note(e,o,s,t);for(let o of r)
this.note(e,zl(o),s,null);this.heads.trim(xE)}receive(e){let{tenure:t}=e.value;for(let r of Zi(e.value))this.receipts.receive(r,{...vt(r),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},r,{
stream:s,position:o,entry:i}){let a=r.statement??this.heads.get(`${s} ${r.position}`)?.statement;return!a||!i||r.stream!==s||r.position<=o?null:re(Jr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,r){if(r.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,r.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[r.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?Wx(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&Af(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=Xx({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},r,s,o){if(o.kind==="Snapshot")for(let i of new Set(r.flatMap(
({statement:a})=>a??[])))this.rollback??=Xx({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new ur;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new ur,this.receipts.remove(e,r=>r.tenure===t);for(let[r,{signer:s}]of this.heads)r.startsWith(e)&&s===t&&this.heads.delete(r)}note({group:e,records:t},r,s,o){
let{stream:i,position:a,id:c}=r;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new Ge(p&&o?re(Jr,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function Xx(n){let e=re(Jr,n);try{return{evidence:e,
tenures:zx(e).tenures}}catch(t){if(t instanceof Ee)return null;throw t}}function Jx(n){let e=n.filter(({statement:t})=>t).sort((t,r)=>Number(t.position-r.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var vE=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],Rf=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:r,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(r),c=a.base===Ot(o.current)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return Y0(o.has(s),c,l.some(
({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(r=>this.ofLanding(r));return J0.findLast(r=>t.includes(r))}mayBeLost(e){let[t,{kind:r,status:s,judged:o}]=[this.of(e),e];return t?s.kind!=="\
Discarded"&&(t==="Lost"||t==="Doubtful"):r==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return dt(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):pn(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:r,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||pn(e)||this.isJudged(e)),c=!e.isPlain&&(dt(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=r.at(-1)??{position:s??o,time:i-Ir};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}inDoubt(){return this.record.all().flatMap(e=>{let t=this.of(e);return pn(e)&&(this.isDue(e)||!e.isTold&&t===
"Lost")||t==="Unseen"||t==="Doubtful"?e.stream:[]})}thwarted(e){return this.record.all().filter(t=>{let r=t.status.kind==="Refused"?t.status.refusal:t.status.kind;return t.stream===e&&vE.includes(r)&&
pn(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||pn(e)||this.of(e)!=="Lost"?!1:["Refused","OverQuota"].includes(e.status.kind)?!this.isJudged(
e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:r})=>r.some(s=>s.stream===e&&s.position===t))}moved(e,t,r){if(!r.has(t))return this.at(e,t)?.landings.find(s=>r.has(s.position))?.position}messagesIn(e,t,r){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<r);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let r=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return r!==void 0&&!(t.status.kind==="Sent"&&t.status.position===r.position)&&Dl(t,r)});let e=this.lostCircles();this.record.changeAll(
t=>{let r=e.get(t.stream);return!t.isPlain&&dt(t)&&!!r&&{...qn(t),stream:r,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(r=>!r.isPlain&&_r(r))){let r=t.status.kind==="S\
ent"?t.stream:null;if(r||dt(t))for(let{stream:s}of t.landings)s!==r&&e.set(s,r)}return e}};var bp=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let r=e.flatMap(o=>o.held??[]),s=r.flatMap(({vault:o})=>o.gap??[]);this.notes=r.flatMap(({notes:o})=>o),
this.latest=r.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=r.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&ya(t)&&this.residence?.home?.server!==e?this.residence:null}};
function ya({link:n,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==n.server}function Bn({home:n,homeHint:e}){return e??(n&&{server:n.server,addresses:[]})}async function Gn(n,e){let t=s=>kp(
n,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),r=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...n.formerHomes,...o].filter(f=>f.addresses.length===0||fn(f)).map(f=>({hint:f,link:n.links.to(f.server,[f])})),a=Bn(
n);n.home&&a&&i.unshift({link:n.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:r(u)===r(f)),l=[...new Map(i.filter(c).map(f=>[r(f),f])).values()];if(l.length===0||s.length===O.
vaultHomes)return new bp(bE(s),l.length>0);s.push(...await Promise.all(l.slice(0,O.vaultHomes-s.length).map(t)))}}function bE(n){let e=new Map,t=({held:r,link:s})=>r?2:Math.min(s.addresses.length,1);for(let r of n){
let s=e.get(r.link.server);(!s||t(r)>t(s))&&e.set(r.link.server,r)}return[...e.values()]}async function kp({timeLimitMs:n},e,t){if(t.addresses.length===0)throw new Se("PartialList");let r=e.recovery(),
s=r.signed(x.recall,{home:t.server,recovery:r.public});try{let o=(await Ye(t,{kind:"Recall",value:s},"Vault",n)).value,i=Yt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw ot(o,"\
NotRegistered")?new Se("NoAccount"):o}}var Lf=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,r]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return r<6e4&&Math.abs(t-r)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ws()}};function ws(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var Yx=2;function ci(n){return n==="DeadlinePassed"||n==="DeadlineTooFar"}var Cf=class n{user;directory;router;sealer;ledger=new Mf;losses=new Il;record=new ai;erased=new Zl;fates=new Rf(this.record,this);time=new Lf;receipted=()=>{};constructor(e,t,r){
this.user=e,this.directory=t,this.router=r}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new n(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}noteSize(e){this.router.tell({type:"Counted",members:Number(e)})}get restsOnVouches(){return this.
router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Ir}isStale({entry:e}){return e.deadline<this.time.guess()+Ir/2}async ask(e,t,{secret:r,...s}){let o=typeof e==
"function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes","HandOff","Preview","Withdraw"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.
sign(o(),d,this.deadline(),void 0,r?.());return{request:m,async verify(g,w){if(I0(g,p,w))throw s.joined?.(),new Te({kind:"Busy",retry_after_ms:0});if(w.kind!=="Verdicts"||_t(w.value)[0]?.kind!=="Refus\
ed"){let E=await t(g,p,w);return{statement:E.statement,value:E}}let{statement:v,verdict:k}=Cl(g,p,w);if(y(k.kind==="Refused","Shape"),k.value==="WrongHome")throw new U(k.value);return{statement:v,refusal:wr(
k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.chain?.current.record;if(h&&"value"in f)return{...l,value:{...l.value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!ci(
f.refusal)||++c>Yx))throw new U(f.refusal)}}async submit(e,t,r=!1){return(await this.verdictsOn(e,t,r)).results}signEntry(e,t,r,s,{after:o=0,pass:i=null,isOver:a=!1}={}){let[{key:c},{group:l},f]=[this.
user,this.directory,this.deadline()],u=({status:m,...g})=>g.stream===e&&g.lastDeadline===f&&m.kind==="Refused"&&m.refusal==="WrongTurn",h=["Leave","Accept"].includes(t.kind)&&this.record.all().some(u),
d=Math.min(Math.max(f+Number(h),o+1),a?1/0:i??1/0),p={...Si,turn:r,pass:i,signer:c.signerOf(t,e===l)};return No(c,l,e,t,d,p,s)}async turnFor(e,t){let{statement:r}=await this.verdictsOn([this.signEntry(
e,t,Pi)],{signal:F()},!1),[s]=_t(r);return dc(s)??(s?.kind==="Refused"?wr(s.value):Pi)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?Ef(e):(this.sealer?.to!==t&&(this.sealer=
new Sf(t)),this.sealer.seal(e))}async verdictsOn(e,t,r){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:jt(16),entries:e,home:f,proof:this.
proofToBring(e),sealed:null,extensions:[]},h=d=>r&&d.kind==="Verdicts"&&Ll(d.value).verdicts.length===1;return{request:{kind:"Submit",value:r&&this.directory.isRelay(l)?this.seal(u):u},verify:(d,p)=>B0(
d,h(p)?Ef(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of _t(i.statement).entries()){let u=e[l];if(u?.entry.author!==this.userKey||(f.kind===
"Refused"&&ef(this.record,u,wr(f.value)),f.kind!=="Committed"))continue;let[h,d]=[a.tenures[f.value.tenure],i.results[l]];if(!h||typeof d!="object")continue;let p={position:d.position,time:f.value.time,
stream:u.stream};for(let{record:m}of new Set([h,a.tenures[i.statement.value.tenure]??h]))la(this.record,u,{...p,record:m});this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){
let{value:r,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&_t(u.value).length>0;return{
request:l,verify:(u,h)=>(f(h)?Cl:ti)(u,c,h)}});s();let[o]=_t(r.answer.statement),i=o?.kind==="Refused"?wr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:ph(o,"WrongKey"),mayRead:!i};
if(!ci(i)||t===Yx)throw new U(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:r}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,channels:[]},e,0);return{request:r,verify:(s,o)=>Cl(s,t,o)}}sign(e,t,r,s=this.user.key.credential,o=jt(16)){
let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.proofToBring(e.joins)}:e,c=x.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.public,via:t,expires:r,operation:a,
certificate:s,extensions:[]};return{ask:l,request:{kind:"Ask",ask:i.signed(x.ask,l),secret:o}}}homeToBring(e,t){let{homeHint:r}=this.user;return!t&&e.some(({entry:s})=>Wh(s.content)===r?.server)?r:null}proofToBring(e){
let[{key:t},{group:r}]=[this.user,this.directory],s=e.findLast(({stream:o,entry:i})=>o===r&&i.author===t.public&&ow(i.content));return s?t.homeProof(Wh(s.entry.content)?Bn(this.user):null,r):null}address(e){
let{group:t,tenure:r,chain:s}=this.directory;return{group:t,tenure:r,record:e?null:s?.tenures[r]?.record??null}}async exchange(e,t,r){let s=await this.router.exchange(e,t,(c,l)=>this.attempt(r(c),c,l));
this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.
time),s}attempt({request:e,verify:t},r,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=kl(d);await Of(o.group,o.chain,p),p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.
kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)
return null;if(!g||p.kind==="Chain")throw new nr;return{answer:await t(g,p),chain:g,breaks:c}};if(!r)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&a.records.
length<=O.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(r),request:e,time_left_ms:u,chain:h},accept:l}}};var kE={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},oo=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${kE[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Ep=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function If(n,e,t,r=[]){let{chain:s,homes:o}=await ga(n,e,()=>Qt(n)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await Op(n,s,e);else{let c=Mx(n.user,o),l=u=>s.current.server===e.server||r.includes(u),f=t==="MoveDespiteLoss"?c:await Rx(n,c,s.current.number,l);a=await new Tf(n,await fr(
n,s),e).carryOut(f)}n.directory.expect(0,[e]);try{return await Cx(n,a.number,e),a}catch(c){throw i||c instanceof Ge?c:new sr(c)}finally{await SE(n,o)}}async function Op(n,e,t){await new Tf(n,e,t,ce).ask(
null,F())}var Tf=class{parts;chain;target;tenure;order;constructor(e,t,r,s=r.server){this.parts=e,this.chain=t,this.target=r,this.tenure=t.tenures.length,this.order=mn(e.user,t).signed(x.order,{...Hr(
t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),r=this.parts.directory.chain?.tenures[this.tenure];if(r?.server!==this.target.server)throw t??new U("StaleCha\
in");if(r.copied!==null)throw new U("StaleChain");return r}async ask(e,t,r=()=>{}){let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new U("Stal\
eChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,Vy,{signal:t,kind:"Direct",troubled:r});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new oo(u.value);
return u.value}async attempt(e){let{parts:t,chain:r,target:s,tenure:o}=this,i=await this.ask(null,F());if(s.server===r.current.server)return this.outcomeOf(i,F());let a=await this.mandate(i,e);a||t.directory.
expect(0,[s]);try{return await ht(l=>[this.outcomeOf(i,l),mp(t,o,s,l)],1/0,F())}catch(c){if(t.directory.tenure>=o||!Sp(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof oo&&c.outcome.kind===
"Declined"){if(ot(a,"Full"))throw new oo({kind:"NoRoom"});if(!(a instanceof Te))throw new oo({kind:"Stalled"})}throw c}}mandate(e,t){let{parts:r,chain:s,target:o}=this,i={server:o.server,group:s.group,
records:s.records,attempt:e,terms:t},a=mn(r.user,s).signed(x.mandate,i);return Ye(Wt(r,o),{kind:"Mandate",value:a},"Done",r.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ht(
r=>[this.keepAsking(e,r)],1/0,t)}catch(r){throw Sp(r)||r instanceof Ge?r:new Ep(r)}}keepAsking(e,t){let r=null,s=()=>(r??=this.ask(null,t).finally(()=>{r=null}),r);return new Promise((o,i)=>{let a=()=>{
s().catch(l=>Sp(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof se)return s();throw l})})().catch(i)})}};function Sp(n){return n instanceof oo||n instanceof U&&!ci(n.refusal)}
async function SE(n,e){let[{user:t,directory:r},s]=[n,await _n(n)];if(s.owner!==t.key.public)return;let o=[...r.sourceLinks(),...e.map(c=>Wt(n,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));
i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=mn(t,s).signed(x.endorsement,{server:c,group:s.group,chain:r.known});return un(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),vf,
F())});await Promise.all(a)}var EE=12e3;function Ap(n,e,t=!1){return Mp(n,e,{choice:OE(n,e),risks_fork:t})}async function Mp(n,e,t){e&&n.directory.expect(0,[e]);try{return await(e?ga(n,e,()=>va(n)):va(n))}catch{let r=e?Wt(n,e):eo(
n);return xa(n,r,await $n(n,r).catch(()=>_n(n)),t)}}function OE({directory:n},e){let t=n.hints.find(r=>r.server===n.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function xa(n,e,t,r,s=t){
let{user:o,directory:i}=n,a=AE(t,e.server,s),c=ba(n,t,a,r),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await Ye(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await Ye(e,c,"\
Chain",o.timeLimitMs+EE).catch(d=>{throw ot(d,"Stopped")?new Jt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return xa(n,e,t,r,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new Te(
{kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?va(n):xa(n,e,h,r)}function ba({user:n},e,t,r,s=e){let o=mn(n,s).signed(x.lossOrder,t),i=Xy(n,x.lossOrder(t));return{kind:"\
Reopen",chain:{skipped:0,records:e.records,card:null},order:o,cosignature:i,...r,clock:ws()}}function AE(n,e,t){let[r,s]=[n.partsFrom(t),Jo(n,e)];if(r===null)return s;let o=re(M(St),n.records.slice(r));
return{...s,after:t.lastStrong,overrules:{shared:r,records:o,owner:n.owner,...n.provisions}}}async function va(n){return await n.requester.learnTime(F()),(await _n(n)).current}async function Zx(n,e){let t=Nr(
n.user,(await Qt(n)).chain);if(t.provisions.has_standing_order===e)return;if((await to(n,await fr(n,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new U("StaleChain")}var ME=3,_f=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,r=await Ye(e,{
kind:"Compare",group:t,chain:null},"Branches",ea),s=Rn.verify(t,r.chain.records);for(let o of[s,...r.rivals.map(({records:i})=>Rn.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[r.chain,...r.rivals]){let i=o.card&&Yo(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,r=new Set(this.reached.map(s=>s.server));for(let s=0;s<
ME;s++){let o=[...this.servers.values()].map(c=>Wt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!r.has(c)&&r.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Qx(n){let e=new _f(n);return await e.askAll(),e.chains.map((t,r,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Sd(t,o))}))}async function ev(n,e){
n.directory.expect(0,[e]);let[t,r]=[new _f(n),Wt(n,e)],s=await t.ask(r);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>s0(
i,a))?await RE(n,r,i,o):ta(n,{skipped:0,records:i.records,card:null},!1),await no(n,t.reached),va(n)}async function RE(n,e,t,r){let[{user:s},{group:o}]=[n,Hr(t)],i={...Jo(t,e.server),settles:a0(t,r)},
{owner:a,owner_key:c}=kd(i,t),l=r.find(p=>p.owner===a&&p.provisions.owner_key===c)??t,f={kind:"Kept",rival_loss:Math.max(0,...r.map(p=>p.current.loss))},u=ba(n,t,i,{choice:f,risks_fork:!1},l),{value:h}=await Ye(
e,u,"Chain",s.timeLimitMs),d=Rn.verify(o,h.records);if(d.last===t.last)throw new Te({kind:"NotAllowed"});if(!Rr(d.records).includes(x.lossOrder(i)))throw new U("StaleChain");ta(n,h,!0)}var LE=1e3;async function nv(n,e){let[{user:t,directory:r},{chain:s,homes:o},i]=[n,await Qt(n),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Nr(t,s).provisions.standby===i&&a){e&&r.
expect(0,[e]);return}let c=await fr(n,s),l=await to(n,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(r.card&&await Op(n,c,r.card.value.hint),e))throw new Te({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new U("StaleChain");e&&r.expect(0,[e])}async function rv(n,e){let{user:t}=n,{group:r,records:s,provisions:o}=Nr(t,await _n(n));if(!o.standby)return null;let i=e?.server===o.standby?e:await Lp(
n,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(x.endorsement,{server:i.server,group:r,chain:a}),l=zy(t,x.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:ws()},u=await Ye(
Wt(n,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function sv(n){let e=await fr(n,Nr(n.user,await $n(n,eo(n)))),t={kind:"Standby",value:null},
r=mn(n.user,e).signed(x.amendment,{...Hr(e),change:t}),s=await $n(n,eo(n),{kind:"DismissRiskingFork",value:r});if(s.last===e.last||s.provisions.standby)throw new U("StaleChain");await no(n)}async function ov(n,e){
let t=await fr(n,Nr(n.user,(await Qt(n)).chain)),r=ll(t);if(!r)throw new U("NoSuchTarget");let s=e?.server===r.server?e:await Lp(n,r.server),o=ba(n,t,r,{choice:{kind:"RescueAhead"},risks_fork:!1}),i=await $n(
n,Wt(n,s),o);if(ll(i)?.after!==r.after||i.provisions.owner_key!==t.provisions.owner_key)throw new U("StaleChain")}async function Rp(n,e,t=!1){let r={choice:{kind:"Rescue"},risks_fork:t},{user:s,directory:o}=n,
i=e??await Lp(n,tv(await _n(n)));o.expect(0,[i]);let[a,c]=[Wt(n,i),o.chain],l=c?.owner===s.key.public&&tv(c)===i.server,f=Nr(s,l?c:await $n(n,a));if(f.provisions.standby===i.server)return xa(n,a,f,r);
if(f.current.server===i.server)return Mp(n,i,r);throw new U("NoSuchTarget")}function tv({provisions:n,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(
({kind:o,value:i})=>o==="Standby"&&i===e.server);return n.standby??(e.copied!==null&&s?e.server:null)}async function Lp(n,e){if(!e)throw new U("NoSuchTarget");let t=f=>f.server===e,r=async()=>(await Qt(
n)).homes.find(t)??Promise.reject(new U("StaleChain")),{directory:s}=n,[o,...i]=s.savedHints.filter(t);if(!o)return r();let a={kind:"Chain",group:s.group,...s.held},l=await ht(f=>{let u=async d=>await Wt(
n,d).call(a,{signal:f})&&d,h=d=>xt(LE,f).then(async()=>u(d??await r()));return[Promise.any([u(o),...[...i,null].map(h)]).catch(()=>null)]},ea,F())??o;return s.expect(0,[l]),l}var Bf=class extends mf{handOff(e,t=[]){return If(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return If(this.parts,e,"Move",t)}moveDespiteLoss(e){return If(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return pp(this.parts,e)}async passOwnership(e,t){let r=async()=>{let o=e===this.id?await fr(this.parts,(await Qt(this.parts)).chain):null,i=o&&mn(this.parts.user,o).signed(x.ownerChange,{...Hr(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,r());return e===this.id&&await Qt(this.parts).catch(()=>null)&&await no(this.parts),s}protectOwnership(){return ua(this.
parts)}setStandby(e){return nv(this.parts,e)}standby(e){return rv(this.parts,e)}rescue(e){return Rp(this.parts,e)}rescueRiskingFork(e){return Rp(this.parts,e,!0)}signRescueAhead(e){return ov(this.parts,
e)}dismissStandbyRiskingFork(){return sv(this.parts)}reopen(e){return Ap(this.parts,e)}reopenRiskingFork(e){return Ap(this.parts,e,!0)}branches(){return Qx(this.parts)}settle(e){return ev(this.parts,e)}setStandingOrder(e){
return Zx(this.parts,e)}};var Pf="ff".repeat(32);function ka(n){return BigInt(`0x${n}`)}function iv(n){return n===Pf?null:(ka(n)+1n).toString(16).padStart(64,"0")}function Fr(n,e,t,r,s=o=>o){let i=(Array.isArray(r)?r.map(h=>({
first:h,last:h})):[r]).map(({first:h,last:d})=>[ka(h),ka(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=x.mapLeaf(n),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return ce;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=ka(x.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,v=u(h,w,g),k=v&&u(w+1n,d,g);return v&&k&&x.mapBranch([v,k])}}}return u(0n,ka(Pf),i)===t&&f===e.length?l:null}function cv(n,e,t,r){let{operation:s}=e;y(r.kind==="Listing"&&s.kind==="List","Shape");let o=dn(n,x.ask(e),r.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=r,u=vt(a);y(i.length===1&&
Cn(u,i[0])&&u.stream===s.stream,"Head"),y(x.state(c)===a.state,"Link.Roots"),y(f.kind===t,"Shape");let h={first:s.from,last:l},d=CE(f,c,h);y(d&&(t!=="Channels"||d.every(([p])=>te(p))),"Rows");for(let[
,p]of d)typeof p=="object"&&"extensions"in p&&On(p.extensions);return y(d.length>0||l===Pf,"Range"),{statement:o,head:u,roots:c,rows:d,next:iv(l)}}function CE(n,e,t){switch(n.kind){case"Roster":return av(
Fr(Zn,n.value,e.roster,t,Fs));case"Bans":return Fr(j,n.value,e.bans,t);case"Invites":return Fr(Xa,n.value,e.invites,t);case"Channels":return av(Fr(Za,n.value,e.channels,t,tw));case"Timeouts":return Fr(
C,n.value,e.timeouts,t)}}function av(n){return n?.every(([,e])=>ts(e.naming))?n:null}function lv(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,ls(n,e,t)];y(r.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??r.after)&&tt(l,O.
streamNameBytes);return y(i.every(a),"Shape"),{statement:s,offers:i,next:i[O.offers-1]?.circle??null}}function fv({version:n,annex:e},t){return n>=Rs&&(e.turn??-1)>t}function uv(n,e,t){y(t.kind==="Verdicts","Shape");let r=dn(n,x.ask(e),t.value),{heads:s,verdicts:o}=r.value,[{operation:i},[a]]=[e,o];y(
s.length===0&&o.length===1,"Shape"),y(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&kr(n.group,f)===c?{statement:r,seal:null,creation:f}:
(y(f.content.kind==="Seal"&&f.author===n.tenures[l]?.key,"Seal"),y(Dn(f.author,sn(n.group,c,f),f.signature),"Seal"),{statement:r,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function hv({group:n,operation:e},t){let r=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return r.every(o=>o===n);let s=new Set(e.channels.map(([o])=>o));return r.every(o=>!te(o)||s.has(o))}function dv(n,e,{
settings:t,below_floor:r}){let[{joined:s},{citation:o},i]=[n.member,e.roots,Vr(e.stream)];y(n.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),y(o>0n&&o<=n.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(r){let{commit:c,roots:l}=r,f=i==="SinceJoin"&&x.state(l)===c.header.state&&l.citation<=s;y(f&&Al(vt(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...n.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function Cp(n,e,t){let{members:r}=n.roots,s=n.tree.size-ei(n.messages)-r;return{head:Yi(n),settings:e,numbering:t,members:r,edits:s<0n?0n:s,tip:n}}function Sa(n){return n.kind==="Read"?n.value:n.kind===
"Members"?n.want:null}async function Ea(n,e,t,r,s){let{operation:o}=e,i=Sa(o);y(r.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=dn(n,x.ask(e),r.statement),{heads:c}=a.value,l=a.value.verdicts.
at(-1),f=l?.kind==="Pages"?l.value:null,u=_t(a).slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:
[]).map(T=>[T.stream,T]));y(u.length===(p?o.joins.length:0),"Shape");let g=u.map(T=>(y(T.kind==="Joined"||T.kind==="Refused","Shape"),T.kind==="Refused"?wr(T.value):null));y(new Set(c.map(T=>T.stream)).
size===c.length&&r.streams.length===c.length,"Shape"),p?y((c[0]?.stream??n.group)===n.group,"Shape"):y(i&&c.length===(te(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),y(hv(e,c),"Shape");let w=new ps(
n),v=0,k,E=(T,ne,ee)=>{w.jumps=T.settings.jumps;let{tip:q,commits:V}=_E(n,w,T,ne,ee);y(qc(T.settings)===q.roots.settings&&ts(...T.settings.namings),"Settings"),On(T.settings.extensions);let R=new ar(T.
settings.losses,Ot(n.current),T.settings.jumps);y(R.fits(q.tree.size),"Settings");let D=te(q.stream)?k:void 0,$=D?dv(D,q,T):BE(e.user,q,T);return On($.extensions),k??={tip:q,member:$},{tip:q,commits:V,
numbering:R,member:$,admission:(D?.member??$).joined}},A=p?r.streams:r.streams.slice(0,1);!p&&r.streams[1]&&E(r.streams[1],c[1],!1);let L=A.map((T,ne)=>{let ee=c[ne],q=ee&&m.get(ee.stream),V=q!==void 0&&
G0(q.window),{tip:R,commits:D,numbering:$,member:W,admission:ae}=E(T,ee,V),le=o.kind==="Members"&&!te(R.stream)?o.users.map(kt=>x.mapPath(kt)):null,Oe=le?Fr(Zn,T.membership,R.roots.roster,le,Fs):[];y(
Oe?.every(([,kt])=>ts(kt.naming)),"Rows"),On(Oe?.flatMap(([,kt])=>kt.extensions??[]));let Ie=d.get(R.stream);y(Ie===void 0||W.floor<=Ie&&Ie<W.joined,"Membership");let at=p&&(R.stream===n.group||(q?.known??
null)!==null),qe=(T.settings.seal??W.floor)<W.floor,Qe=at&&!qe?NE(n,w,R,T):null;HE(R,W,T,t.get(R.stream));let $e=D??(T.page?w.span(R,T.page.span,T.page.skips,V):[]),lt=[...$e],Ft=T.page?w.justify(R,T.
settings,T.page,$e):[];new ur().checkPage(n,{state:{tip:R,settings:T.settings},storedMember:W,page:$e});for(let kt of $e)PE(n,kt,e.user,W,T.settings),y(kt.position===$.position(kt.index),"Seal");return(T.
page||v<O.pagesWeight)&&UE($e,q?.window??it(0),W.floor,R.tree.size),w.warrant(R.stream,W,[...$e,...Ft],T.warrants),T.page&&(v+=IE(T.page)),{tip:R,settings:T.settings,member:W,rows:Oe??[],numbering:$,seal:Qe,
page:$e,sent:lt,admission:ae}});y(TE(r.streams.map((T,ne)=>L[ne]?.sent??[]))===f,"Pages");let I=L[0]?.page.at(-1);I&&s?.(I.position+1n);let N=await w.finish(),H=L.map(({tip:T,settings:ne,member:ee,rows:q,
numbering:V,seal:R,page:D,admission:$})=>({state:Cp(T,ne,V),member:ri(ee,V),storedMember:ee,rows:q.map(([W,ae])=>[W,ri(ae,V)]),numbering:V,firstJoined:V.position(d.get(T.stream)??(te(T.stream)?T.tree.
size:ee.joined)),admission:$,seal:R&&N(R),page:D.map(W=>N(Jl(W,V)))})),G=H.length===_s;return{statement:a,refusals:g,streams:H,mayOmitCircles:G,disputed:[]}}function pv(n,e){let t=n.streams.filter(e).
map(({state:r})=>r.head.stream);return{...n,streams:n.streams.filter(r=>!e(r)),disputed:t}}function TE(n){let e=n.map(t=>{let r=t.flatMap((o,i)=>o.purge===null?[]:[[BigInt(i),Xl(o,o.purge)]]),s=t.flatMap(
({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:r,skipped:s}:null});return e.some(Boolean)?x.pages(e):null}function IE({
span:n,skips:e,purges:t}){return[n,...t].reduce((r,{slots:s})=>r+s.length+1536,e.length)}function _E(n,e,t,r,s){let o=a=>{y(a&&Cn(vt(a),r),"Head"),y(Gs(a)===n.current.number,"Tenure")};if(t.head){let{
header:a,peaks:c,roots:l}=t.head;return o(a),{tip:Bd(n.group,a,cr.EMPTY.fill(a.position,c),l)}}y(r&&t.page?.span.closing.length===0,"Head");let i=e.walk(r.stream,t.page,s);return o(i.commits.at(-1)?.header),
e.checkUnderstood(),i}function BE(n,{roots:e,tree:t},{settings:r,membership:s}){let o=x.mapPath(n),i=Fr(Zn,s,e.roster,{first:o,last:o},Fs)?.[0]?.[1];y(i&&ts(i.naming)&&i.floor<=i.joined&&i.joined<t.size,
"Membership");let a=r.full_since;return y(a===null||a>i.joined||i.floor===a,"Membership"),i}function PE(n,e,t,r,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,n.current.number];if(!te(i.stream)){
if(o===r.joined)y(i.time===r.joined_at&&Br(e,t),"Membership");else if(o===r.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;y((a?.kind==="Create"?a.history:h)==="Full","Membershi\
p")}}let l=e.position>=Ot(n.current),[f,u]=s===null?[l,l]:[o>s,o>=s];y(f===i.tenure>=c&&u===Gs(i)>=c,"Seal")}function NE(n,e,t,{seal:r,settings:s}){let o=n.current.number;if(!r)return y(s.seal===null&&
(t.stream!==n.group||o===0||n.current.copied!==null),"Seal"),null;let i=e.single(t,r),{header:a}=i;return y(a.class==="Seal"&&Gs(a)===o&&a.position===s.seal,"Seal"),i}function HE(n,e,{known:t},r){r&&(y(
r.position<n.tree.size,"Rollback"),!(r.position<e.floor||Cn(Yi(n),r))&&y(t&&Al(r,t,n),"Fork"))}function UE(n,e,t,r){let{start:s,end:o}=zs(e,t,r),[i,a]=[n[0]?.index,n.at(-1)?.index];if(i===void 0||a===
void 0){y(s===o,"Range");return}y(na(e)||a-i+1n===BigInt(n.length),"Skipped"),y(s<=i&&a<o,"Range"),y(Vs(e)?i===s:a===o-1n,"Range"),y(n.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function Tp(n,e,t,r){let[{head:s},{joined:o}]=[n.state,n.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(n.page),s],l=a&&Br(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:v}=await Ea(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(v[0]?.page??[]):void 0,E=k&&Br(k,m.user);return y(E!==null,"Membership"),{statement:w,admitter:E}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:r});if(d(),!h.answer.admitter)throw new U("NoAccess");return h.answer.admitter}var DE=1e3;async function*mv(n,[e,t],r,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(r.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
DE)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},v=n(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return v.catch(()=>{}),{start:f,take(){return p(),v.then(k=>({view:k,ahead:d}))}}};r.addEventListener("abort",c);try{for(let f=e,u;f<i;){r.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=Ve(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{r.removeEventListener(
"abort",c),c()}}function Ip(n){return n instanceof Ee&&["Rollback","Fork"].includes(n.failure)}function gv(n,e){return n instanceof se&&qt(n.errors).some(t=>t instanceof Ee&&t.failure===e)}function _p(n){return n instanceof
Ge||n instanceof se&&qt(n.errors).some(Ip)}var Oa=class extends Error{};async function wv(n,{readAt:e,sealOf:t}){let{state:r,storedMember:s,page:o}=await e(n.position);if(n.position<s.floor||o.some(({
id:h})=>h===n.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,r.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Gs(d.header)>n.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(n);if(d&&fv(d,n.tenure))return{stream:n.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new Oa;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==n.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(n.position>a)return f;let u=await i(n.position);
return u&&u.id!==n.id?f:null}function yv({value:n,signature:e}){let t=Oh(n.heads).slice(0,-1),r=new Map(n.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=r.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??ce),a=[...n.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...n,heads:n.heads.slice(o,o+1),verdicts:a},signature:e}}}var FE=3,jE=2*_s;function xv(n){let e=n.hidden().map(t=>t.filter(({isOwn:r})=>!r));qE(n,e.filter(t=>t.length>0))}function vv(n,e){let t=new Map;for(let r of n.hidden().flat()){let s=r.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Io(o,x.statement,s)?yv(s):null)}r.statement=t.get(s)?.(r)??s}}}function qE(n,e){let t=e.reduce((s,o)=>s+o.length,
0),r=FE*Math.max(e.length,jE);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=r||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=n.floor(i.stream);KE(n,
o),n.add({stream:i.stream,position:i.position,id:ce,tenure:a}),n.setFloor(i.stream,c),t-=o.length-1}}function KE(n,e){let t=new Set(e);e[0]&&n.remove(e[0].stream,r=>t.has(r))}var $E=1e3,Bp=it(0),bv={joins:[],tail:null,expected:[],windowOf:()=>Bp},Nf=class n{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;modes=new Map;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=O.
slots;constructor(e,t=new oi){this.requester=e,this.cursors=t,this.checks=new ii(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,r]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=r.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...r].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:r,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:r}=ro(e);for(let s of t)
this.hold(s);for(let s of r)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:r},s]=[ro(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...r].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,r=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||r.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:r}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),r.add(s)),r.remove(e,o=>o.position<t&&!this.lasts(o)),t===Tr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}r.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:r,tail:s},o){let i=[...this.channels].sort().map(l=>[l,(s&&(this.modes.get(l)??s))??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].
filter(l=>!te(l)),c=()=>[...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:r,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){let{disputed:r}=this.
requester.ledger;for(let[s,o]=[new Set(r.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...r.keys()].filter(c=>!s.has(c));if(a.length===0||!_p(i)||this.rewinds>o)throw i;
for(let c of a)s.add(c)}}async confirmed(e,t,r=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof se?new sr(u):u}),{answer:a,breaks:c}=i.value,[l]=a.streams,
f=e.joins.some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;try{this.has(h)||
await this.admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Vs(d)||te(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!Aa(d)||r.includes(h)&&
c===this.requester.breaks)throw d;return this.confirmed(e,t,[...r,h])}}return i}async admit(e,t,r,s){let{head:o}=e.state,i=await Tp(e,t,this.requester,s);if(t!==this.requester.breaks)throw new U("NoAc\
cess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:r.value.tenure,statement:r},void 0,e.page)}async probe(e){let{value:t,hangUp:r}=await this.open(bv,{signal:e});return r(),
t.answer}async read(e,t,r,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,Fd(t,f=>c.index(
f)),r,{isGap:s,...o});if(i.every(f=>l.numbering.index(f)===c.index(f)))return l}throw new se([new nt("the group's authority",new Ee("Settings"))])}async readIndexes(e,t,r,s){let{breaks:o}=this.requester,
i=await this.readPage(e,t,r,s);try{return await this.checkReceipts(i,r),await this.checkFloor(i,o,t,r),i}catch(a){if(!Aa(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,r,s)}}async checkFloor(e,t,r,s){
let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];if(te(o)){a>zs(r,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}r.kind==="MessagesBefore"&&e.page.length>0||a<=zs(r,
0n,i+1n).start||this.admitted.get(o)===c||(await Tp(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},r,s){if(this.ownJoin===t)return;
if((await this.readPage(e.tip.group,{kind:"From",start:t,count:1},s)).admission!==t||r!==this.requester.breaks)throw new U("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,r){let{receipts:s}=this.
requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,Tr).length<H0?null:s.oldestWindow(e,i,Tr)};try{return await this.readReceipts(e,Tr,o,t,r)}catch(i){if(!Aa(i)&&!this.requester.ledger.disputed.
has(e))throw i;return(await this.snapshotOf(bv,{signal:t})).hangUp(),await this.readReceipts(e,Tr,o,t,r),!0}}checkReceipts({state:{head:e},storedMember:t},r){return this.checkReceiptsIn(e.stream,t.floor,
e.position,r)}async checkReceiptsIn(e,t,r,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,Ve(o.floor(e),t),r);await this.readReceipts(e,t,i,s)}readReceipts(e,t,r,s,o){let i=c=>async l=>{
let{floor:f}=(await this.readPage(e,c,l)).storedMember;if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new U("NoAccess")},a=()=>{let c=r();return c&&i(c)};return this.checks.untilDone(a,
s,o)}async readPage(e,t,r,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.
snapshot(l,{...s,signal:r,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,O.slots)),f.answer.streams[0]}catch(l){let f=Math.
floor(a/O.bodyBytes);if(!(l instanceof se)||f===0||o<=1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},r,s)}}pages(e,t,r,s,{isGap:o=!1,ofMessages:i=!1}={}){
return mv((c,l,f)=>this.read(e,c,l,o,f),[t,r],s,{isGap:o,ofMessages:i})}async members(e,t,r){let s=new Map;for(let o=0;o<t.length;o+=O.namedUsers){let i=t.slice(o,o+O.namedUsers),a=()=>({kind:"Members",
want:this.want(e,Bp),users:i}),{value:c,hangUp:l}=await this.snapshot(a,{signal:r});l();let f=c.answer.streams[0];await this.checkReceipts(f,r);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,r,{
from:s=ce,rows:o=$E}={}){let i=s;for(;i!==null;){let a={kind:"List",stream:e,map:t,from:i,rows:o},[c,{breaks:l}]=[this.heads.get(e),this.requester],f=[...this.requester.ledger.receipts.of(e),...c?[c]:
[]],u=(g,w,v)=>{let k=cv(g,w,t,v);return l===this.requester.breaks&&kv(f,[k.head]),k},{value:h,hangUp:d}=await this.requester.ask(a,u,{signal:r}).catch(g=>this.yieldToSeals(g,r,e));d(),this.checkUndisputed(
e);let p={...h.answer.head,tenure:h.chain.current.number,statement:h.answer.statement};p.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(p),await this.checkReceiptsIn(e,p.position,p.position+
1n,r);let m=this.requester.losses.numbering(e);this.requester.losses.numbered.get(e)!==h.answer.roots.settings&&({numbering:m}=await this.read(e,Bp,r)),h.breaks===this.requester.breaks&&(yield{rows:h.
answer.rows,numbering:m},i=h.answer.next)}}async*offers(e){let t=ce;for(;t!==null;){let{value:r,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},lv,{signal:e});s(),yield*r.answer.offers,t=r.
answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,r){let{chain:s,ledger:o}=this.requester;if(!s||!_p(e))throw e;r&&this.checkUndisputed(r),
gv(e,"Fork")&&await this.seekProof(t);let i=new n(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&!o.disputed.has(h),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort(
(h,d)=>Number(h.position-d.position));let l=e instanceof Ge?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={kind:"Seal",stream:h,tenure:d,shown:p??null},{value:g,hangUp:w}=await this.requester.
ask(m,uv,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(h,{kind:"From",start:m,count:1},t),sealOf:f},p=0n;try{for(let m of c.filter(g=>g.stream===
h)){p=m.position;let g=await wv(m,d);if(!g)continue;let w=c.map(v=>v.tenure===m.tenure?o.beyondSeal(s,v,g):null);l.push(new Ge(w.find(Boolean)??null)),this.giveUp(m,Ve(m.position,g.position),i.heads.get(
h));break}}catch(m){if(Aa(m))continue;if(m instanceof Oa){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===0)throw m;break}}throw r&&l.length===0&&this.checkUndisputed(r),o.proof?.tenures.every(
h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new Ge(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Ge(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,r=pv(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())r.disputed.includes(s)||t.delete(s);for(let s of r.disputed)this.hide(
s,Tr);return r}async seekProof(e){let{requester:t,heads:r}=this,s=async(o,i,a)=>{let c=await Ea(o,i,new Map,a);return t.ledger.keepProof(o,r,a),c};for(let{stream:o,position:i,statement:a}of[...r.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!Aa(l))return}}}giveUp({
stream:e,tenure:t},r,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.giveUp(e,r)),this.rewinds++}crossLoss(e,t){
let{ledger:r,losses:s}=this.requester;s.setAside(e,[...this.heads.values()],r.receipts.all());for(let l of[this.heads,this.unasked,this.admitted,r])l.clear();this.ownJoin=null;let i=e.tenures.filter(({
copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ot(i))}snapshot(e,t){
let r=e(),s=Sa(r)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{linked:t,turn:r,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:I})=>!o.
disputed.has(I),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,I])=>a(I))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==
this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,m=()=>{let I=Jx([...f.values(),...u].filter(({stream:T})=>T===(Sa(l)?.stream??T))),N=[...new Set(I.flatMap(({statement:T})=>T?.
signature??[]))],H={salt:jt(16),signatures:N},G=vp(H);return p.set(x.nonce(G).slice(0,32),{named:I,precedents:H}),G},g=new WeakMap,w=async(I,N,H)=>{try{let G=await Ea(I,N,f,H,t);return kv(u,G.statement.
value.heads),g.set(G,H),G}catch(G){if(!Ip(G))throw G;o.keepProof(I,f,H);let T=p.get(N.nonce);throw T&&o.keepRollback(I,T.named,{ask:N,precedents:T.precedents},H),G}},v=await this.requester.ask(d,w,{...s,
secret:m}).finally(()=>r),{chain:k}=v.value;if(k.current.record!==this.requester.chain?.current.record)return v.hangUp(),this.continuation(e,s);let E=l.kind==="Open"?this.withoutDisputed(v.value.answer):
v.value.answer,{statement:A}=E;try{let I=Sa(l);I&&this.checkUndisputed(I.stream);let N=E.streams.flatMap(({page:H})=>H);o.record(k,A,N);for(let H of E.streams)o.hindsight.checkPage(k,H)}catch(I){throw v.
hangUp(),I instanceof Ee?new se([new nt("the group's authority",I)]):(o.keepProof(k,f,g.get(v.value.answer)),I)}let L=l.kind!=="Open"||this.hasRoomFor(A.value.heads);for(let{state:I,storedMember:N,page:H}of E.
streams){let{survivors:G,rewind:T}=this.requester.losses.follow(k,I);for(let q of G)i.add(q);T!==null&&this.cursors.renumber(I.head.stream,T);let ne=I.head.stream!==k.group&&!te(I.head.stream);if(!L&&
ne&&!this.has(I.head.stream))continue;let ee=f.get(I.head.stream);this.hide(I.head.stream,N.floor),i.trees.set(I.head.stream,I.tip.tree),this.hold({...I.head,tenure:k.current.number,statement:A},ee&&ee.
position>=N.floor?ee:void 0,H)}if(l.kind==="Open"){let I=new Set(E.streams.map(({state:H})=>H.head.stream)),N=H=>I.has(H)||te(H)&&I.size>0;for(let{stream:H}of[...f.values(),...u])N(H)||this.hide(H,Tr)}
return xv(i),vv(i,k),{...v,value:{answer:E,chain:k,breaks:h}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:r})=>r)).size<=_s}};
function Aa(n){return n instanceof U&&n.refusal==="NoAccess"}function kv(n,e){let t=new Map(e.map(({stream:r,position:s})=>[r,s]));for(let{stream:r,position:s}of n)y(s<=(t.get(r)??s),"Rollback")}var Hf=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,Nl),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:r}=this.parts.requester,s=r.find(Lt(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:r,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[r,this.listed(e)];if(!l)return null;c.change(l,r.fates.judging("Waiting"));let f=await i.
rounds(new Pr(r,l)).catch(d=>{throw d instanceof cn&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw Mn(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new yt(u.status.quota);let h=(await s.probe(F())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new Kt([u.addressed??e.addressed],new U("DeadlinePassed")):h.includes(o.
group)?new U("NoAccess"):new rr}};var Uf={alone:1e4,relayed:6e5};function WE({purpose:n,is_relayed:e,answered_ago:t},{standing:r,failing_for:s}){let{alone:o,relayed:i}=Uf;return r==="Home"||r==="Authority"||n==="Upkeep"&&(t??1/0)<i?null:
n==="FirstCheck"?o:n==="Check"?Math.min(Math.max(s??i,o),i):e?r==="Former"?null:i:o}function Sv(n,e){let[t,r]=[WE(n,e),e.asked_ago??1/0];return t===null||r<t/2?"No":r<t?"Soon":n.is_relayed&&["FirstChe\
ck","Check"].includes(n.purpose)?"One":"Now"}function Ev(n,e){let t=e-n*1e3;return Math.abs(t)<Uf.alone?Math.max(t,0):null}function Ov({witness:n,time:e,record:t,path:r,signature:s},o){let i=(c,l)=>x.vouchNode(c<l?[c,l]:[l,c]),a=r.reduce(i,x.vouchLeaf(t));return o.has(t)?[n,x.vouch({witness:n,time:e,root:a}),s]:null}var GE=1e3,Av=["Soon","One","Now"],VE=1e4,Mv={least:30,most:3600};function Rv({first:n,last:e}){return Math.min(Math.max(e-n,Mv.least),Mv.most)}function zE(n,e){return{first:n?Math.max(n.first,e-2*Rv(
n)):e,last:e}}function XE(n){let e=ws()-n.last;return e>=0&&e<Rv(n)}var Ma=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){return Math.
max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Df=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=t}wanted(e,t){
let{card:r,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Av):[]).map(({server:a})=>a).slice(0,Sc);return e==="Direct"?{witnesses:i,held:[s.known,r?.value.serial??0n]}:i.length>0?{witnesses:i,
held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,r,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;if(!i||!this.
user.vouches)return;let a=this.sourcesDue(t,r,Av).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?Ev(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??1/0))
return[];let u=Ov(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await Hc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,r,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await Ln(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(GE,r/2),s);let[{silences:i},a]=[this.directory,ws()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,zE(i.get(c),a));this.answered=new Ma}heard(e,t){this.asked.
set(e,{at:new Ma(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,r){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return r.includes(Sv(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let r=this.sourcesDue(e,t,["One"]),s=r.splice(Math.floor(Math.random()*r.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[r,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Ma,isSilent:!0,failingSince:r?.failingSince??null,awaited:null},a=un(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),VE,F(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!r?.isSilent&&!(s&&XE(s))&&(o.awaited=a),this.asked.set(e,o)}};var JE=n=>["Lied","Declined"].includes(`${Vc(n)}`),Ff=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit,e.line_limit):
e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:r,
user:s}=this.router;e.kind==="Chain"&&r.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===r.chain?.current.server&&(this.challenge={asked:o,
address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:r,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="Cu\
tOff"))return;this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?r.show(s):this.router.carryIfUnserved()).then(i,i)}async pingUntilSilent(e,t){let{directory:r}=this.router,s=o=>e.call({kind:"Chain",group:r.
group,...r.held},o);for(;;){await xt(O.idleStatusRepeatMs+O.statusPeriodMs,t);let{outcome:o}=await un(s,jn(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),r=i=>this.
time(null,i,e),{outcome:s,errors:o}=await un(r,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let r=new AbortController;
this.homeHasSpoken=xt(O.firstStatusMs+e.path.timeoutMs(),r.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(r.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut o\
ff");return l},{outcome:o,errors:i}=await un(a=>this.time(e,{...a,isInterim:s},t),t,F(),this.router.user.home??void 0);r.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,r){
let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,r),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.
router.authority)throw new Error("its tenure has ended");return this.time(null,t,r)}}async search(e,t,r){let{router:s}=this,{directory:o,user:i}=s,{signal:a}=this.renew(),c=s.authority?.addresses.join(),
l=[...o.searchLinks().filter(g=>g.addresses.join()!==c),...i.home?[i.home]:[]],[f,u]=[l[e],performance.now()],h=e>0?this.sourceErrors:[];f&&this.sourceErrors.length===0&&(this.sourceErrors=[new nt(`${f.
addresses}`,"no answer")]);let{outcome:d,errors:p}=f?await un(g=>o.ask(f,g),t,a,f,r):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&d==="Answered"&&s.corroboration.heard(f,performance.now()-
u),f!==i.home&&!(f?.server===s.authority?.server&&s.isDirect)&&f?.disconnect(),a.aborted)return;this.sourceErrors=[...h,...p];let m=e+1>=l.length;m&&!s.authority&&s.failHopeless(g=>o.usable?JE(g):!!Xh(
this.sourceErrors)),s.tell({type:"Searched",outcome:d,is_last:m})}async vouch(){let[{authority:e,user:t},r]=[this.router,this.challenge];if(!e||!t.home||!r)return;let s=t.home.at(r.address);await un(async i=>{
let{first:a}=await e.call({kind:"Attest",value:r.asked.nonce},i);a.kind==="Attested"&&await s.call({kind:"Reached",value:a.value},i)},jn(0),F()),this.router.isDirect||e.disconnect()}renew(){return this.
errand=new AbortController,this.errand}};var jf=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};sentOn=null;abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,r,s){this.router=e,this.
request=t,this.terms=r,this.caller=s,r.signal.addEventListener("abort",this.abort)}send(e,t){let r=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),r&&this.terms.lane==="live"&&t?.
disconnect();let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}recall(){this.drop("Home","Direct")}reopen(){this.sentOn?.status===
"Congested"&&this.router.user.home?.avoid(this.sentOn.address),this.sentOn&&this.fail("Home",this.errors.Home,"CutOff"),this.calls[this.way]?.abort(this.way==="Home"?new Error("the home has failed a r\
equest"):new Zo)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.end(this.request)}drop(...e){
for(let t of e)this.calls[t]?.abort()}async ask(e,t,r){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&(this.errors[e]=[new nt(t.addresses.
join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.lane,wanted:s.corroboration.wanted(
e,c),signal:r,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e==="Direct"&&this.tell(e,"Overloaded"),silent:()=>{
i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(r.aborted||!(h instanceof se))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.corroboration.takeStaples(t,e,c,f.staples),
f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),r),e==="Direct"&&await s.errands.homeHasSpoken,r.throwIfAborted(),f.kind==="Problem"&&f.value.kind==="UnknownGroup"&&
t.avoid(u);try{let h=await a.accept(f);if(r.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){r.aborted||this.fail(e,[new nt(u,h)])}}discard(e,t,{address:r,first:s}){this.drop(e),
this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([r]),this.fail(e,[new nt(r,new Error("its tenure has ended"))])}win(e,t,r,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.
Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",
hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(r.at(s),d),d=>(l(),r.avoid(s),i.exchange("live",{signal:d,kind:"Upkeep",purpose:"Upkeep"},i.askTime).then(({hangUp:p})=>p(),
()=>{}))).catch(d=>{if(d instanceof Zo)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h?.kind==="Tail"&&this.stay(),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&r.avoid(s),
this.fail(e,[new nt(s,c)]),this.hangUp()}})}heed(e,t,r){let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.
kind==="Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new nt(r,"it cannot reach the group's authority")]);let i=s.
directory.usable&&!s.authority;["CutOff","Congested"].includes(t.value.kind)&&!i&&this.goOn(t.value.kind,r),t.value.kind==="Idle"&&this.sentOn?.status==="CutOff"&&this.stay()}return s.errands.heed(t,r)}goOn(e,t){
this.isAnswered?(this.sentOn={status:e,address:t},this.tell("Home","SentOn")):this.fail("Home",this.errors.Home,"CutOff")}stay(){this.sentOn&&this.tell("Home",{Heard:0}),this.sentOn=null}isExcusedBy(e){
let[{directory:t,guessTime:r},{purpose:s}]=[this.router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&T0(t.chain,e,r())}fail(e,t,r=Vc(t)){this.calls[e]?.abort(t[0]),
this.errors[e]=t,this.router.errands.help(e,r),this.tell(e,{Failed:r==="Unavailable"&&this.terms.isGap?{Busy:0}:r}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var YE=1.5,qf=class{user;directory;askTime;guessTime;carryIfUnserved;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,r,s,o){this.user=e,this.directory=t,this.askTime=r,this.guessTime=
s,this.carryIfUnserved=o,this.id=e.dispatcher.add(this),this.errands=new Ff(this),this.corroboration=new Df(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.
addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&
this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,r){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?YE:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),
this.noteChange();let f=this.user.dispatcher.hold(this);this.exchanges.set(f,new jf(this,f,{...t,lane:e,attempt:r},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);
this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(
this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.
authority):e.type==="Recall"?t.recall():e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){
let{authority:e,directory:t,place:r}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},r?.name!==s?this.tell({type:"Moved",is_located:e!==null}):
r.hints!==t.hints&&this.tell({type:"Hinted"}),r?.authority?.server!==e?.server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();r?.authority?.disconnect()}}errorOf({Home:e,
Direct:t}){let{checkErrors:r,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...r.filter(({cause:c})=>ot(c,
"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return js(i,t.length>0?t:a?e:[])}};async function Lv(n,e,t,r){y(r.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=r.statement.value,a=s[0]&&t.get(s[0].stream);y(a,"Shape");let c=Ml(n,r.statement);y(o===null,"OtherRequest");let l=new ps(
n,a.settings.jumps),f=[],{tip:u,settings:h,numbering:d}=a,p=u.tenure;for(let w of r.steps){if(w.kind==="Slots"){let v=l.link(u,w.value,O.slots-f.length);for(let k of l.isBeyond?[]:v.commits)ep(k,h),tp(
k,h),k.entry&&(h=uf(h,k.entry,k.index)),p=k.header.tenure,(h.jumps!==d.jumps||h.losses!==d.losses)&&(d=new ar(h.losses,Ot(n.tenures[p]??n.current),h.jumps)),f.push(k);u=v.tip}else u=l.skip(u,w.value,e);
y(l.isBeyond||qc(h)===u.roots.settings,"Settings")}y(!l.isOwedASlot,"Skipped"),y(s.length===1&&Cn(Yi(u),s[0]),"Head"),y(i>=p,"Tenure"),l.checkUnderstood(),On(Uc(c.value)),np(f),y(ts(...h.namings),"Set\
tings"),new ur().check(n,f),l.warrant(u.stream,null,f,r.warrants);let m=await l.finish(),g=Ry(f.map(w=>Jl(w,d))).filter(({header:w})=>e!=="Heads"||w.class!=="Message");return{statement:c,commits:g.map(
m),state:Cp(u,h,d)}}async function Cv({state:n,storedMember:e,numbering:t},r,s){let[o,i]=[e.floor,n.head.position+1n];for(let a=o;r>0&&o<i;a=(o+i)/2n){let[c]=(await s({kind:"From",start:t.position(a),count:1})).page;c&&c.
header.time<r?o=a+1n:i=a}return t.position(o)}var Tv=4,Kf=class{reader;followsAll;listed=ce;constructor(e,t){this.reader=e,this.followsAll=t}async fromJoin({streams:e},t,r){let s=async i=>{let{stream:a}=i.state.head;if(!te(a)||t.progress(a))return i;
let c=Vr(a)==="Full"?e[0]?.member.joined_at??0:0;return{...i,firstJoined:await Cv(i,c,l=>this.reader.read(a,l,r))}},o=[];for(let i=0;i<e.length;i+=Tv)o.push(...await Promise.all(e.slice(i,i+Tv).map(s)));
return o}async followNew({head:e,tip:t},r){if(!this.followsAll||t.roots.channels===this.listed)return!1;let[{channels:s},o]=[this.reader,[]];for await(let{rows:a}of this.reader.list(e.stream,"Channels",
r))y(o.push(...a.map(([c])=>c))<=O.channels,"Rows");let i=o.filter(a=>!s.has(a));for(let a of i)s.add(a);return this.listed=t.roots.channels,i.length>0}};var $f=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let r=e.saved();for(let[s,{messages:o}]of[...r.cursors,...r.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(r=>Zt(r)>0)||[...t.trails.values()].some(r=>r.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new Zs(t).settleUnseen(Xd(e)))}settle({
streams:e},t,r){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,r));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(Xd(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:r,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=Je(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=Ve(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(r.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?Kn(s):p[1];this.group.rewind(a,Ve(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*Iv(n,e,t,r){let s=n.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},r,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function Ra(n){return JSON.stringify(n,function(e,t){let r=this[e];return typeof r=="bigint"?{$u64:String(r)}:r instanceof Uint8Array?{$bytes:vd.encode(r)}:r instanceof Map?{$map:[...r]}:t})}function Pp(n){
return JSON.parse(n,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?vd.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var ZE=3e4,Wf=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,r){this.reader=e,this.signal=t,this.wake=r,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),ZE));let r=t&&Ra(t);!this.isAnnounced&&(r===null||r===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[r,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var QE=800,_v=1024,Np=n=>n.filter(({header:e})=>e.class==="Message"),Bv=n=>Np(n).filter(({entry:e})=>e);function Pv(n,e){let t=Np(e);return t.length<n.count||2*Bv(e).length>=n.count?V0(n,e.filter(({header:r})=>r.
class!=="Purge").length,t.length):e.find(({position:r})=>r===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,QE-t.length),0)}var Nv=n=>Np(n).findLast(({entry:e})=>!e);function Hv(n,e){
let t=e.flatMap(({entry:r})=>r?.content.kind==="Purge"?r.content.ranges:[]);return t.sort((r,s)=>Number(s.end-r.end)),t.reduce((r,s)=>s.end>=r&&s.start<r?s.start:r,n)}function Uv(n,e){let t=Bv(e).at(-n.
count);return t?e.slice(e.indexOf(t)):e}var Gf=1e4,eO=2e3,Vf=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Gf*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+Uf.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof Ge)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Ge)throw s.error;if(!(s.error instanceof se))return null;this.isAnswered=!1;continue}if(tO(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Gf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Uo;let r=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=r),r>=this.due&&(r-(this.underWay[0]?.began??r)>Gf&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(te))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:r,newestReceipt:s}=this,o=r!==null&&t(r.head);return o&&r.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:eO}:null,null],o)}isMet({heads:e,
tenure:t},r){let s=({stream:o,position:i})=>{let a=r.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>r.has(o)).length>=r.size}async check(e,t){
let{reader:r,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+O.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...r.heads.values(),...s.ledger.receipts.all()],f=[...r.heads.values()].
filter(({stream:d})=>!te(d)||t.includes(d)),h=await s.ask(Pd(f,t),(d,p,m)=>P0(d,p,f,m),{signal:i,kind:this.looksLive?"Early":"Upkeep",purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.
isChecked||=this.lapse.at<=o.began);let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:w})=>!s.ledger.disputed.has(w));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||
"error"in h&&h.error instanceof Ge)&&this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.
wake()}nextEarly(){return performance.now()+Math.max(Gf,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function tO({
heads:n},e){let t=new Map(n.map(r=>[r.stream,r]));return e.some(r=>{let s=t.get(r.stream);return s!==void 0&&s.position<=r.position&&s.id!==r.id})}function Dv({floor:n,first:e,joined:t,end:r},s,o,i){return s&&!s.isLeft?{kind:Qo(s.commits)>0n&&s.commits<n?"Returned":"Continued",cursor:Kd($d(s,n),r)}:s?{kind:"Entered",cursor:s.messages>r?Kn(t):$d(
s,n)}:o?{kind:"Entered",cursor:Kn(Ve(i,e))}:{kind:"First",cursor:Kn(i)}}var nO=new TextDecoder("utf-8",{ignoreBOM:!0});function zf({header:n,stream:e,position:t,entry:r}){return r?.content.kind!=="Message"||r.content.content_type!=="text/plain"?null:{id:n.author,stream:e,
position:t,author:r.author,text:nO.decode(r.content.body)}}async function*Fv(n,e,t){for await(let r of n){for(let s of r.kind==="Commits"?r.commits.flatMap(o=>zf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var Hp={least:16,most:200,together:256},rO=4096,Xf=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;modes=new Map;channelsRoot;bot=null;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:r}=e;if(r.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new $f(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=W0(t.screen??50),this.isNewestFirst=t.newestFirst??!1,this.spotChecks=new Vf(e,()=>this.wake()),e.spotChecks=this.spotChecks,this.offers=new Wf(r,this.closed.signal,
()=>this.wake()),e.renew=()=>this.round.abort(),r.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.
removeEventListener("abort",s),r.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:r,directory:s}=this.parts;this.opened?.hangUp(),this.modes=new Map(r.modes);
let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>r.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Vs(u)&&i>rO?{...u,count:0}:u,f=await c(
u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof se)||i<O.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.value.answer),
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of f.value.answer.streams){let{stream:h}=u.state.head;na(this.screenOf(h))&&!this.
cursors.get(h)&&this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},r]=[e.state.head,e.member.floor],s=i=>this.parts.reader.read(t,i,this.round.signal,!0).catch(
a=>{if(!(a instanceof U)||jv(a))throw a}),o=[];for(let[i,a]=[e.page,0];;a++){let[c,l]=[Pv(this.screen,i),Nv(i)],f=i[0]?.position??io(e);if(l&&c>0&&f>r&&a===1&&(o=(await s({kind:"MessagesFrom",start:l.
position,end:io(e),count:_v}))?.page??[]),l&&(f=Hv(f,[...i,...o])),c===0||f<=r)return i;let u=await s({kind:"MessagesBefore",start:r,end:f,count:c});if(u?.page.at(-1)?.index!==e.numbering.index(f)-1n)
return i;i=Uv(this.screen,[...u.page,...i])}}session(e){let{streams:t}=e.value.answer,{isResumed:r}=this.cursors;if(!r){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.
cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,r));return{snapshot:e.value.answer,texts:({inAllChannels:o=!1}={})=>(this.bot=new Kf(this.parts.reader,o),Fv(s,this.cursors,this.
parts.keeper)),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.parts.user.links.refillBudgets(),this.parts.user.home?.refillBudget(),this.
round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}modeOf(e){return this.modes.get(e)??this.mode}screenOf(e){return this.modeOf(e)==="Full"?it(this.screen.count):this.screen}windowOf(e){
let[t,r]=[this.cursors.get(e),this.modeOf(e)];if(!t)return this.screenOf(e);let s=Math.floor(Hp.together/this.cursors.count),o=Math.min(Math.max(s,Hp.least),Hp.most),i={start:this.parts.requester.losses.
indexOf(e,this.nextOf(e,t)),count:r==="Heads"?0:o};return r==="Messages"?{kind:"MessagesFrom",...i,end:fs}:{kind:"From",...i}}nextOf(e,{commits:t,messages:r}){return this.modeOf(e)==="Full"?t:r}wouldSkip(e,t){
let r=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.modeOf(e)==="Heads"||r===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(e,r))<t}async*tellLost(e,t,r,s){
let o=r!==this.breaks,i=o?this.parts.requester.fates.lost():[],a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=r>0||t.current.
loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.persist(),[this.breaks,this.cursors.loss]=[r,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",
...l};c&&this.cursors.confirmLosses();for(let l of a)yield{kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let r=typeof t==
"function"?t():t;"commits"in r&&this.cursors.noteDelivery(r.stream,r.commits),"notices"in r&&this.cursors.noteDelivery(r.stream,r.notices),yield r,this.cursors.confirm()}}async*events(e,t){let r=e;try{
for(let s=0,o=!1;!this.closed.signal.aborted;){try{r??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(r.value,t||r!==e);if(this.followed.size===0)return;i&&(yield*this.tail(r)),r.end()}catch(i){
if(!this.round.signal.aborted){if(jv(i))throw i;r?.end(i),yield{kind:"Reconnecting",cause:i},r||await xt($s(++s),this.round.signal).catch(()=>{})}}r?.hangUp(),[r,o]=[null,this.round.signal.aborted],this.
round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},r=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,r])||(yield*this.
setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&
this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.
announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:r},s){let{cursors:o}=this;this.spotChecks.settle(),this.parts.requester.noteSize(e.streams[0]?.state.
members??0n),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,r,s),this.followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[
u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=(this.bot?await this.bot.fromJoin(e,o,this.round.signal):e.streams).map(u=>({view:u,...this.start(u)})),c=new Set([...this.
followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??Kn(0n);if(m.commits<p)for(let g of o.trailsOf(d,h.commits))
g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):r===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(u),{kind:"StreamRemove\
d",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce(),yield*this.tellChannels();let f=a.filter(({kind:u,view:h})=>this.isNewestFirst&&u!=="Fir\
st"&&this.modeOf(h.state.head.stream)!=="Heads");yield*Iv(f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},{stream:m}]=[u,u.state.head],
[g,w]=[this.screens.get(m),oy(this.modeOf(m),s)],v=this.nextOf(m,h);if(this.modeOf(m)==="Heads"&&!(g?.[0]&&g[0].position<=v))continue;let k=w==="Full"?void 0:My(g??[]),E=k&&(c.has(k.stream)||k.position>
u.firstJoined);for await(let A of this.backlog(u,E?[]:g??u.page,v)){let[L,I]=[A.slice(0,k?A.indexOf(k)+1:0),v];if(k&&L.length>0&&(yield()=>this.deliver("Full",L,d,I,k),[A,v]=[A.slice(L.length),p.renumbered(
k.position+1n)],A.length===0))continue;let[N,H]=[v,A.at(-1)];if(!H||this.wouldSkip(H.stream,N))return!1;yield()=>this.deliver(w,A,d,N,H),v=p.renumbered(H.position+1n)}if(v<io(u))return!1}return a.some(
({view:u})=>this.wouldSkip(u.state.head.stream,io(u)))?!1:(yield{kind:"CaughtUp"},this.bot&&await this.followNewChannels(this.bot),!0)}start(e){let[{cursors:t},{member:r,numbering:s},{stream:o,position:i}]=[
this,e,e.state.head],a=na(this.screenOf(o))?this.screens.get(o)?.[0]?.position??io(e):s.position(zs(this.screenOf(o),e.storedMember.floor,i+1n).start),c={floor:r.floor,first:e.firstJoined,joined:r.joined,
end:io(e)};return Dv(c,ay(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,r){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.
modeOf(s.stream)!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=r),io(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(r,a[0]?.position??c),[a],i(l,c)],u=r;for(let h of f)for await(let d of h){if(d[0]?.
position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,r,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>Br(w,c)||w.entry&&$c(w.entry)===c,f=t.filter(w=>this.
modeOf(i)==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??Kn(s),h=sy(u,e,s,a+1n,f,r.numbering.jumps);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.noteCommits(
this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>iy(u,h,w.position,d(w)))),m=({isSkippable:w,entry:v})=>!w||
v&&$c(v),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:r}}*tellChannels(){let[e,t]=[this.channelsRoot,this.followed.get(this.parts.directory.
group)?.tip.roots.channels];this.channelsRoot=t??e,e&&t&&t!==e&&(yield{kind:"Channels"})}async followNewChannels(e){let t=this.followed.get(this.parts.directory.group);t&&await e.followNew(t,this.round.
signal)&&this.round.abort()}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&si(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:r}=this.
round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.poll(this.followed,r);for(yield*this.tellReachable();this.offers.takeNews();)yield{
kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await Ln(
a,o,r);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:r,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.
disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?O.idleStatusPeriodMs:O.statusPeriodMs);l&&await Of(t.group,t.chain,l);let f=t.chain??i;if(!l&&f.current.number>
i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new Te(l.value);if(l.kind==="Chain"&&t.learn(l.value),
this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Offers"&&this.offers.announce(),yield*this.
announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.kind==="Tail"&&a(l.statement.value.heads[0]))
continue;let u=l.kind==="Tail"?l.statement.value.heads[0]:void 0,h=u?this.modeOf(u.stream):this.mode,{statement:d,commits:p,state:m}=await Lv(f,h,this.followed,l);if(this.breaks!==t.breaks)return;let{
stream:g}=m.head;r.ledger.record(f,d,p),r.ledger.hindsight.check(f,p);let[{head:w,numbering:v},{numbering:k}]=[this.followed.get(g)??m,m];k!==v&&r.losses.followJump(g,k);let[E,A]=[k.position(w.position+
1n),k.position(m.head.position)];this.followed.set(g,m),s.hold({...m.head,tenure:d.value.tenure,statement:d},w,p);let L=p.find(({entry:I})=>I&&$c(I)===o.key.public);if(this.wouldSkip(g,E))return;if(L){
let I=p.slice(0,p.indexOf(L)+1);yield()=>this.deliver(h,I,m,E,L),this.spotChecks.noteRemoval(zl(L));let N=g===t.group?[...this.followed.keys()].filter(te):[];for(let H of[g,...N])yield()=>this.remove(
H)}else E<=A&&(yield()=>this.deliver(h,p,m,E,{stream:g,position:A}));yield*this.tellChannels(),this.bot&&await this.followNewChannels(this.bot)}}};function io({state:n,numbering:e}){return e.position(
n.head.position+1n)}function jv(n){return n instanceof U?n.refusal!=="NoAccess":zh(n)||[An,Xt,Bt,Ge].some(e=>n instanceof e)}var Jf=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(r=>(r!==null&&r!==this.written&&this.state.merge(r),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Up={groups:64,streams:256,endpointBytes:2048};function Dp({home:n}){if(!n)throw new RangeError("the client has no home");return n}async function qv(n,e,t,r){let[s,o]=[Dp(e.user).server,[...new Set(
t)].sort()],{value:i,hangUp:a}=await e.requester.ask({kind:"Check",held:ce,channels:o.filter(te)},(u,h,d)=>({...ti(u,h,d),ask:h}),{signal:F()});a();let{ask:c,statement:l}=i.answer;if(![n.id,...o].every(
u=>l.value.heads.some(({stream:h})=>h===u)))throw new U("NoAccess");if(c.via===null&&i.chain.current.server!==s){let{member:u}=await n.read(n.id,it(0));if(u.profile.home!==s)throw new U("WrongHome")}if(!r)
return{ask:c,heads:l,streams:o,offers:null};let f=[];for await(let u of n.offers())if(f.push(u)===O.offers)break;return{ask:c,heads:l,streams:o,offers:x.offers(f)}}async function Kv(n){return(await Ye(
Dp(n),{kind:"PushKey"},"PushKey",n.timeLimitMs)).value}async function $v(n,e,t){let[{key:r,timeLimitMs:s},o]=[n,Dp(n)],i=t.flatMap(c=>c.streams);if(t.length>Up.groups||i.length>Up.streams||!tt(e,Up.endpointBytes))
throw new U("TooLarge");let a={user:r.public,home:o.server,endpoint:e,watches:t,certificate:r.credential};await Ye(o,{kind:"WakeUp",value:r.signed(x.wakeUp,a)},"Done",s)}var Vn=class n extends Bf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,r,s={tenure:0}){super(),this.id=t,re(b,t);for(let p of r)re(Ae,p);let o=new ni(e,t,p=>Dd(
this.parts,p).length>0);o.expect(0,r),o.want(s);let i=new qf(e,o,(p,m)=>a.askTime(p,m),()=>a.time.guess(),()=>Tx({user:e,directory:o})),a=new Cf(e,o,i),c=new oi,l=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&
this.rival;return{text:xf(m?{...m,...this.savedWrites()}:this.savedHandled(c.saved("released"))),done:()=>a.record.noteStored(p)}},f=new Jf({merge:p=>this.merge(p),write:l,releaseCursors:()=>c.release()}),
u=p=>{for(let m of this.onActed)m(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()},d={user:e,directory:o,requester:a,reader:new Nf(a,c),cursors:c,keeper:f,reached:h,hastenOutbox:()=>this.outbox.
hasten()};this.parts=Object.assign(d,{courier:new Kl(d),erasures:new rf(d)}),this.repeats=new Hf(d),this.outbox=new ff(d),this.writer=new pf(d,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(
p,m),this.outbox.hasten()}}static restore(e,t){let r=hp(t),s=new n(e,r.group,r.hints),{directory:o,reader:i,cursors:a}=s.parts;r.chain.records.length>0&&o.learn(r.chain);for(let[c,l]of r.silences)o.silences.
set(c,l);i.restore(r),s.parts.requester.ledger.hindsight.recall(r.deposed),s.parts.requester.losses.merge(null,r.losses),a.merge(r);for(let[c]of r.cursors)te(c)&&i.channels.add(c);return s.parts.requester.
record.merge(r.record),s.parts.requester.erased.merge(r.erased),s.markers=r.markers,s}save(){return this.parts.cursors.confirm(),xf(this.savedHandled())}keepIn(e){this.parts.keeper.store=e,this.outbox.
wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.record.saved()),e.parts.requester.erased.merge(this.parts.requester.erased.saved()),e.parts.keeper.store=
this.parts.keeper.store}withdrawTexts(e){Dy(this.parts.requester.record,e)}persist(){return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:r,directory:s}=this.
parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>n.restore(e,xf({...this.savedHandled(),...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.
snapshot(),await t.persistRecord()},fates:r.fates,losses:r.losses}}savedHandled(e=this.parts.cursors.saved()){let{directory:t,reader:r}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,
silences:[...t.silences],...r.saved(),...e,losses:this.parts.requester.losses.saved(),deposed:this.parts.requester.ledger.hindsight.saved(),...this.savedWrites()}}savedWrites(){let{record:e,erased:t}=this.
parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers}}merge(e){let t=hp(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");this.parts.requester.
record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=Or(this.markers,t.markers),this.rival=null;try{t.chain.records.length>0&&this.parts.directory.learn(
t.chain)}catch(i){if(i instanceof Sr&&(this.rival=t),i instanceof Sr||i instanceof nr)return;throw i}let[{chain:r},{losses:s}]=[this,this.parts.requester],o=r?.tenures.findLast(({record:i})=>r.hashes.
indexOf(i)<t.chain.records.length);this.parts.cursors.merge(t,s.merge(r,t.losses)),r&&o&&!r.continues(o.record)?s.setAside(r,t.heads,ro(t).receipts):this.parts.reader.merge(t)}get chain(){return this.
parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.evidence??t}async locate(e){
return(e&&await this.reachTenureOf(e,r=>r.locate()))??this.parts.directory.locate()}async join(e,t={}){let{user:r}=this.parts,s=Yd(e,r.key.public);this.parts.directory.invite=e.invites[0]?new et(e.invites[0][1]):
null,await this.reachTenureOf(e,i=>i.parts.reader.probe(t.signal??F()),!0),await this.writer.endLateLeaves(e);let o=s.map(([i,{invite:a,proof:c,pass:l}])=>{let f=i===this.id?{name:r.name,home:r.home?.
server??null}:{name:"",home:null};return this.parts.requester.signEntry(i,{kind:"Join",invite:a,proof:c,profile:f},0,void 0,{pass:l})});return this.follow(t,o)}async preview(e,t){let r=Yd(e,this.parts.
user.key.public).find(([i])=>i===this.id)?.[1];if(!r)throw new U("InviteInvalid");let{value:s,hangUp:o}=await this.parts.requester.ask({kind:"Preview",value:r},$0,{signal:t});return o(),s.answer}resume(e={}){
return this.follow(e,[])}get followed(){return this.parts.reader.channels}followChannel(e,t){let{channels:r,modes:s}=this.parts.reader;if(re(b,e),!te(e))throw new U("Misplaced");if(t!==void 0&&re(xc,t),
!(r.has(e)&&s.get(e)===t)){if(!r.has(e)&&r.size>=O.channels)throw new U("TooLarge");r.add(e),t?s.set(e,t):s.delete(e),this.parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(e)&&(this.
parts.reader.modes.delete(e),this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([r,{messages:s}])=>({stream:Ko(r),next:s,time:0}));
this.markers=Or(this.markers,t)}clearCursors(){this.parts.cursors.clear()}firstUnread(e){return cf(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){let e=await this.parts.reader.
probe(F());return await this.parts.erasures.review(e),e}read(e,t){return this.parts.reader.read(e,t,F())}async*pages(e,t=0n,r=2n**53n){yield*this.parts.reader.pages(e,t,r,F())}async*messages(e,t=0n,r=2n**
53n){for await(let s of this.parts.reader.pages(e,t,r,F(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let r of t)re(_,r);return this.parts.reader.
members(te(e)?this.id:e,t,F())}async*list(e,t){for await(let{rows:r,numbering:s}of this.parts.reader.list(e,t,F()))for(let[o,i]of r)yield[o,q0[t](i,s)]}async own(e,t){let{value:r,hangUp:s}=await this.
parts.requester.ask({kind:"Own",stream:e,from:t},K0,{signal:F()});return s(),r.answer.own}offers(){return this.parts.reader.offers(F())}watch(e=[this.id],{offers:t=!0}={}){return qv(this,this.parts,e,
t)}lost(){return this.parts.requester.fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return Zy(this.parts,this,e)}async laterKey(e){return(await this.
parts.requester.presentKey({signal:F(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:zn(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){
return this.writer.sign(e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,r=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.
parts,i;if(!o.follows(e)){let a=new n(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),ta(this.parts,a.parts.directory.known,r)}
return o.expect(0,e.hints),i}async follow(e,t){let r=new Xf(this.parts,e),s=async o=>{let i=await r.open(o);return Py(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(
o);for(let l=0;l<pa;l++){let{refusals:f,statement:u}=i.value.answer,h=o.map((d,p)=>{let m=ci(f[p]??null)?d.entry.annex.turn:dc(_t(u)[p]),{content:g,annex:w,deadline:v}=d.entry,k=f[p]==="WrongTurn"&&m===
w.turn?v:0,E=f[p]==="DeadlinePassed"&&(w.pass??1/0)<=v,A={after:k,pass:w.pass,isOver:E};return m===null?d:this.parts.requester.signEntry(d.stream,g,m,void 0,A)});if(h.every((d,p)=>d===o[p]))break;o=h,
i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!r.lost.hasUntold(i.value.chain)))throw o[0]&&c[0]?Mn(o[0],c[0]):new U("NoAccess");return await Yy(this.parts,i.value.answer),
r.session(i)}catch(o){throw r.close(),o}}};async function Wv(n,e){let t=new Vn(n,e.group,e.hints,e),r=()=>{let l=new ni(n,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[r(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??js(p);return{server:h,addresses:d,isHome:l===n.home,elapsedMs:performance.now()-u,tenure:m}},o=r().searchLinks().
filter(({addresses:l})=>`${l}`!=`${n.home?.addresses}`),i=await Promise.all([...n.home?[n.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):js(a);return{sources:i,chain:t.chain,authority:c}}var sO=4,oO=500,Yf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;sentOnAt=1/0;isHomeUnwell=!1;silentAt=1/0;isInLine=!1;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,r,s,o){
this.kind=t,this.limit=r,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get halfTime(){return this.began+Math.floor(Math.min(
this.limit,zi)/2)}get canWait(){return this.kind==="Reopen"||this.kind==="Upkeep"&&this.way==="Direct"}get pauseMax(){return Math.min(as,Math.floor(this.limit/2))}turn(e,t,r=e.now){[this.way,this.state,
this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",r,r,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),zi)*i/100);this.grace=t==="Home"?Math.min(s(20),ml):0;let o=this.kind==="\
Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(pl):1/0,[this.leaveAt,this.isHomeUnwell,this.isInLine]=[1/0,!1,!1]}giveGrace(e){let t=Math.max(this.
deadline-e.now-jn(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let r=this.limit<1/0?Math.min(Math.floor(t/sO),this.limit-this.earned):
0;this.leaveAt+=r,this.earned+r>=oO&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>e)&&(this.heldAt+=r),[this.
earned,this.silentAt,this.sentOnAt]=[this.earned+r,1/0,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),Math.max(this.leaveAt,e)]}fallSilent(e){
this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?os.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isFailing(e){return this.way==="Direct"&&(this.isLost||
this.isDoubted(e))}};var iO=50,aO=6e4,cO=4,Zf=class{spread=0;due=null;count(e){this.spread=Math.min(Math.floor(e/iO),aO)}get extraSpread(){return Math.max(this.spread-os.tail,0)}draw(e){this.due??={call:e.after([0,this.spread]),
search:this.nextSearch(e)}}clear(){this.due=null}called(e){this.due&&(this.due.call=e.after([0,this.spread]))}searched(e){this.due&&(this.due.search=this.nextSearch(e))}isFar(e,{kind:t}){return(t==="R\
eopen"||t==="Upkeep")&&(this.due?.call??0)>e.now+os.tail}toCall(e){return this.due&&e.canWait?this.due.call:0}toSearch(e){return this.due?e.canWait?this.due.search:e.kind==="Upkeep"&&e.silentAt===1/0&&
this.extraSpread>0?this.due.search+cO*this.spread:0:0}nextSearch(e){return e.after([this.spread,2*this.spread])}};var lO=[6e5,66e4],La={brief:1e3,free:3,most:1e4};function Gv(n){return[500<<Math.min(n,5),1e3<<Math.min(n,5)]}function Ca(n,e,t){return{until:n.after(e),cause:t}}function Fp(n,e){return e==="Home"?n?.
cause==="Delay"?null:n:typeof n?.cause=="object"?{...n,cause:"Fault"}:n}var Qf=class{requests=new Map;isLocated=!1;detour=null;turn=new Zf;wasDirect=!1;failures=0;streak={count:0,began:0};errand=null;search={
source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){
return[...this.requests.values()]}answered(e,t,r){[t.way,t.state,t.at,t.isLost]=[r,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],r==="Home"&&([this.probes,this.vouched.
count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.hasSearched,this.excusedSince]=[!1,null],this.turn.clear(),this.wasDirect=r==="Direct",r==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=
r!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){t.isInLine=t.way==="Direct",this.excusedSince??=e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+zi&&t.
excuse(e.now+Ld)}fail(e,t,r,s){let{way:o,state:i,at:a,pauseMax:c}=r,l=e.now;if(typeof s=="object"){let h=o==="Home"&&e.now<r.excusedUntil;l=e.afterBackoff(++r.refusals,c)+Math.min(s.Busy,(h?2:1)*as),h&&
(r.excuse(l+jn(0)),r.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){this.turn.draw(e),this.wantsCheck=!0;let h=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.due&&(this.crowded={count:this.
crowded.count+1,due:e.after([h,2*h])})}else s==="Declined"||s==="Lied"?r.barred.add(o):s==="Disowned"?r.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,c);[r.state,r.at,r.silentAt,r.
isInLine]=["Due",l,1/0,!1],o==="Direct"&&this.turn.called(e),typeof s=="object"||s==="Unavailable"||s==="Crowded"?r.hope=l:o==="Direct"&&(r.isLost=!0),o==="Home"&&s==="Unavailable"&&(r.heldAt<1/0&&(r.
heldAt=Math.min(r.heldAt,e.after(pl))),r.isHomeUnwell=!0,r.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)),this.probes.failed>
0&&(this.probes.heldDue=Math.min(this.probes.heldDue,e.after(Gv(this.probes.failed)))));let f=s==="Behind"||s==="CutOff"||s==="Declined"?is:null;if(s==="Lied"&&(f=lO),i==="Open"){this.requests.delete(
t);let{count:h,began:d}=this.streak,p=h>0&&e.now<a+La.brief;this.streak=p?{count:h+1,began:d}:{count:1,began:e.now},p&&h>=La.free&&e.now>d+La.most&&(f??=is)}let u=s==="Lied"?"Lie":"Fault";o==="Home"&&
f&&this.leave(Ca(e,f,s==="CutOff"?e:u))}leave(e){this.detour=e,this.turn.clear()}relocate(e,t){for(let r of this.all)r.state!=="Open"&&(r.barred.delete("Direct"),r.way==="Direct"?r.turn(e,"Direct"):r.
isLost&&r.silentAt===1/0&&([r.state,r.at]=["Due",e.now]),r.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.probes.failed=Math.min(this.probes.failed,1),this.errand==="Search"&&
(this.probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],this.restartSearch(e)}restartSearch(e){this.
errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+ml];for(let t of this.all)t.way==="Home"&&e.hasCome(
t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.turn.called(e),this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(Rd)};for(let r of this.all)r.isDoubted(e)&&(r.
isLost=!0)}searched(e,t,r){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=r?0:s.source+1,!r)return;this.hasSearched=!0,this.turn.searched(e);let o=Gv(s.rounds++);s.due=this.isLocated?
e.after(o):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(s=>s.way==="Home"&&e.hasCome(
this.turn.toCall(s))),r=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:r("silentAt"),isHeld:r("heldAt")}}send(e,t,r){let s=this.all.reduce((c,{sentOnAt:l})=>Math.min(c,l),1/0);e.hasCome(s)&&
!this.detour&&this.leave(Ca(e,is,e));let o=this.all.reduce((c,{leaveAt:l})=>Math.min(c,l),1/0);e.hasCome(o)&&!this.detour&&this.leave(Ca(e,is,"Delay"));let i=this.detour??r,a=t&&!i?"Home":"Direct";this.
isStuck=!1;for(let[c,l]of this.requests){if(e.hasCome(l.deadline)?this.end(e,c,"Fail"):l.state==="Open"&&l.way!==a&&this.end(e,c,"Reopen"),l.state==="Open"||!this.requests.has(c))continue;l.kind==="Di\
rect"&&this.isLocated&&l.isFailing(e)&&(l.kind="Plain");let f=l.kind==="Direct"||l.barred.has("Home")?"Direct":a;f==="Direct"&&l.way==="Home"&&l.state==="Sent"&&this.turn.isFar(e,l)&&e.decide({type:"R\
ecall",request:c}),f!==l.way&&l.turn(e,f);let u=f==="Direct"?this.turn.toCall(l):0;if(l.state==="Due"){let d=f==="Direct"&&e.now<this.crowded.due,p=d?Math.max(l.at,this.crowded.due):l.at;d&&this.hasSearched&&
l.excuse(p+Ld);let m=l.kind==="Reopen"?os.tail:os.request,g=typeof i?.cause=="object"?i.cause.now+Xi(m,i.cause.random):0,w=Math.max(g,u),v=f==="Direct"&&(!this.isLocated||l.barred.has(f)),k=e.hasCome(
w);l.hope=Math.max(l.hope,w),l.isLost||=v&&k,!v&&k&&e.hasCome(p)&&(l.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:c,way:f}))}let h=u>0||f==="Direct"&&this.crowded.count>0;
(l.isFailing(e)||l.isInLine||h)&&(this.isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:r}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||r&&e.hasCome(s.heldDue));
i&&!this.isLocated&&this.probeFailed(e);let c=this.all.filter(l=>l.isLost||l.state!=="Open"&&l.isFailing(e)).filter(l=>e.hasCome(this.turn.toSearch(l))).length>0;if(this.errand&&!(this.errand==="Searc\
h"?c:t||r)&&this.cancel(e),c||(o.source=0),!this.errand&&c&&e.hasCome(o.due)){o.source===0&&([o.hasHope,this.wantsCheck]=[!1,!0]),this.errand="Search";let f=o.source===0&&!this.isLocated?this.all.reduce(
(h,d)=>Math.min(h,d.halfTime),1/0):0,u=jn(o.rounds);e.decide({type:"Search",source:o.source,limit:u,line_limit:Math.max(u,f-e.now)})}else i&&this.isLocated&&(r&&(s.heldDue=e.after(Rd)),[this.errand,this.
isConnected]=["Probe",!0],e.decide({type:"Probe",limit:jn(s.failed)}))}giveUp(e,t,r){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Dir\
ect"||!i||a==="Sent"||r&&!c.has("Home")||(c.has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=
!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,r){this.requests.delete(t),e.decide({type:r,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var fO=1e3,uO=[1e3,4e3],eu=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,stuck:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,r,s){let o=new dl(
e,t,r),i=![...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(r)&&(this.routes=new Map([...this.routes.set(r,new Qf)].sort(([c],[l])=>c-l)));let a=this.
routes.get(r);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.
away&&!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}get isAnyStuck(){return[...this.routes.values()].some(e=>e.isStuck)}begin(e,t,r){let s=r.kind==="Early"?"Upkeep":r.kind,o=u=>u&&
s!=="Reopen"&&e.now>=u.until;o(this.away)&&[...this.routes.values()].every(u=>u.requests.size===0)&&(this.away=null),o(t.detour)&&t.requests.size===0&&(t.detour=null);let i=t.streak.count-La.free,a=s===
"Reopen"&&i>0?e.afterBackoff(i):e.now;this.hasHome&&!t.wasDirect&&!t.detour&&(s==="Reopen"||s==="Upkeep")&&t.turn.draw(e);let l=this.hasHome&&!this.isAway(t)&&s!=="Direct"?"Home":"Direct",f=new Yf(e,s,
r.limit??1/0,l,a);r.kind==="Early"&&l==="Home"&&t.turn.isFar(e,f)&&(f.heldAt=1/0),t.requests.set(r.request,f),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:r,way:s,news:o}){let i=t.requests.get(r);if(o===
"Answered")i&&t.answered(e,i,s),[t.detour,this.away]=[Fp(t.detour,s),Fp(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?(i.fallSilent(e),s==="Home"&&t.turn.isFar(e,i)&&this.leave(
e,e)):o==="SentOn"?i.sentOnAt===1/0&&(i.sentOnAt=e.after([0,t.turn.extraSpread])):o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direct"&&(i.kind="Plain"),t.overloaded(e,i)):"Heard"in o?i.hear(
e.now,o.Heard):(t.fail(e,r,i,o.Failed),s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,e))}}take(e,t,r){r.type==="Begin"?this.begin(e,t,r):r.type==="Call"?this.called(e,t,r):
r.type==="End"?t.requests.delete(r.request):r.type==="Moved"?t.relocate(e,r.is_located):r.type==="Counted"?t.turn.count(r.members):r.type==="Hinted"?t.restartSearch(e):r.type==="Mended"?t.detour=null:
r.type==="Checked"&&this.checking===e.group?this.checked(e,t,r.outcome):r.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"\
Vouch"})):r.type==="Probed"&&t.errand==="Probe"?(t.errand=null,r.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Delay"):t.probeAnswered(e)):r.type==="Searched"&&t.errand==="S\
earch"?(t.errand=null,t.searched(e,r.outcome,r.is_last)):r.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=
null))}checked(e,t,r){this.checking=null,this.putOffCheck(e),t.homeMayHelp=r==="Waiting"||r==="Silent";let s=(o,i)=>o&&!i&&e.now<o.until?o:null;r==="Answered"?([this.away,t.detour]=[s(this.away,this.isAnyStuck),
s(t.detour,t.isStuck)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):r==="Waiting"?(this.away=this.isAnyStuck?null:this.away,t.isStuck&&t.detour?.cause!=="Li\
e"&&(t.detour=null)):this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+fO,stuck:e.after(uO),regular:e.after(is)}}leave(e,t){this.away=Ca(e,is,t),e.decide({type:"\
Close",way:"Home"})}settle(e){for(let[t,r]of this.routes){e.group=t,r.send(e,this.hasHome,this.away),r.runErrands(e);let s=this.isAway(r);r.wantsCheck&&=s,r.giveUp(e,this.outageLimit,r.wantsCheck||this.
checking===t||s&&r.homeMayHelp),this.hasHome&&!s&&r.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,f])=>this.isAway(f)&&(f.wantsCheck||f.requests.size>0)).sort(
([,f],[,u])=>Number(u.wantsCheck)-Number(f.wantsCheck)||f.checkedAt-u.checkedAt);if(!t)return;let[r,s]=t,{wanted:o,stuck:i,regular:a}=this.checkDue,l=[...this.routes.values()].some(f=>f.isStuck&&(this.
away||f.detour?.cause==="Delay"))?Math.min(i,a):a;e.hasCome(s.wantsCheck?o:l)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,r,r],e.decide({type:"Check",limit:jn(s.search.rounds)}))}};var tu=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new eu(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let r=this.events[0];r;this.events.shift(),r=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...r);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Td))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Vv({key:n},e,t){re(Ls,t);let r=Vh(jt(16),t);return n.first.signed(x.charter,{version:Ad,owner:n.public,server:e,salt:r})}async function zv({links:n,timeLimitMs:e},t,r){let s=n.to(t.server,[t]),
{value:o}=await Ye(s,{kind:"Found",value:r},"Chain",e),[i]=o.records;return y(i?.kind==="Genesis","Shape"),y(x.charter(i.charter.value)===x.charter(r.value),"OtherRequest"),{id:x.record(i),part:o}}var hO=6e4,dO=1e3,nu=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;offers=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),
this.followAlike(),e&&this.recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(
e)||this.copy.unfollowChannel(e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||
![...this.streams.keys()].some(te)||(this.channels={root:e,rows:await Hi(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:r}=this;r.onActed.add(this.acted);for(let s=1;!e.signal.
aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.
problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?Ln(o,hO,c).catch(()=>{}):wl(s,c))}r.onActed.delete(
this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,signal:e}).catch(r=>{if(!(r instanceof U&&r.refusal==="NoAccess"))throw r});t||await this.passLossOn(!1);for await(let r of t??
[]){if(r.kind==="Reconnecting"&&(this.problem=r.cause),r.kind==="StreamRemoved"&&this.drop([r.stream]),r.kind==="Snapshot"){await this.passLossOn(r.snapshot.streams.length>0);let o=new Map(r.snapshot.
streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),view:a,
state:a.state});this.problem=null,this.offers>0&&await this.countOffers(),await this.nameChannels(),await this.recount()}r.kind==="Offers"&&(await this.countOffers(),await this.recount([this.group.id]));
let s=r.kind==="Commits"&&this.streams.get(r.stream);s&&(s.state=r.state,await this.nameChannels(),await this.recount([r.stream]))}return t!==void 0}async countOffers(){let e=0;for await(let t of this.
streams.has(this.group.id)?this.copy.offers():[])e++;this.offers=e}async passLossOn(e){let[{group:t},r]=[this,this.copy.chain?.current.loss??0];r!==this.loss&&(this.loss=r,await t.aside().meetLoss(this.
copy).catch(()=>{}),e||this.board.tell({group:t.id,stream:t.id,name:"",count:null,offers:0,loss:r}))}recount(e=[...this.streams.keys()]){let{round:t}=this,r=async()=>{for(let s of e)await this.count(s)};
return this.counting=this.counting.then(r).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:r},s]=[this,this.streams.get(e)];if(!s||r.signal.aborted)return;let[{storedMember:o},{tip:i,
settings:a,numbering:c}]=[s.view,s.state],l=te(e)?Je(o.floor-1n,0n):o.joined,f=qy(e,c),u=r.held().filter(N=>f.includes(N.stream)&&N.next>fa(t.markers,N.stream));u.length>0&&(t.markers=Or(t.markers,u));
let[h,d]=[cf(t.markers,e,c),fa(t.markers,of(e))],{start:p,end:m}=Ky(c,h,l,i.tree.size),g=Ws(i.messages),v=(p>=m?g:s.base?.[0]===p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,v]:void 0,
await this.findOwn(s,p,Ve(d,m));let k=[...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],E=Wy(g-v,[...new Set(k.map(N=>N.position))],{start:p,end:m},c),A=k.filter(N=>c.has(N.position)).sort((N,H)=>Number(
N.position-H.position)).at(-1);if(A&&(E===0||A.position>=d)){let{position:N,time:H}=A,G=E===0?af(e,c,N,H):[{stream:of(e),next:N+1n,time:H}];t.markers=Or(t.markers,G),r.marked()}let{name:L}=this.channels.
rows.get(e)??a,I=e===t.id?this.offers:0;this.streams.has(e)&&r.tell({group:t.id,stream:e,name:L,count:E,offers:I,loss:this.loss})}async findOwn(e,t,r){let[s,o]=[Je(t,e.elsewhere.end),e.elsewhere.own.filter(
i=>i.position>=t)];if(s<r){let i={kind:"MessagesBefore",start:s,end:r,count:dO};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.head.stream,i)).page)l?.author===this.board.user&&c.
class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:Je(e.elsewhere.end,r)}}async messagesBefore(e,t){let r=(await this.copy.read(e,{kind:"From",start:t,count:1})).page[0]?.header;
return r&&$y(r)}drop(e){for(let t of e){let r=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.delete(t),r!==void 0&&this.board.tell({group:this.
group.id,stream:t,name:r,count:null,offers:0,loss:this.loss})}}};var pO=15e3,mO=4,ru=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let r=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:r,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new nu(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let r=this.counters.get(e);if(!r)throw new RangeError("that group is not in this inbox");let s=r.group.aside().losses.numbering(
t.stream),o=af(t.stream,s,t.position,t.header.time);r.group.markers=Or(r.group.markers,o),this.marks.made++,r.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:r}=this.marks;
for(let s of t>r?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===mO)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await xt(pO,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:r})=>r))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:r}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,cd(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(x.deposit,
{home:t.server,vault:{...s,notes:[],markers:l},untold:[]}),{value:u}=await Ye(t,{kind:"Deposit",value:f},"Markers",r);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Ce(j,u.bytes.
slice(-8));this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!cd(this.held.markers,o)}tell(e){let t=this.counts.
get(e.stream);["count","name","offers","loss"].every(r=>t?.[r]===e[r])||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var gO=64,wO=1024,yO=1577836800;function jp(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-yO,0),2**31)}async function Xv({timeLimitMs:n},e,t){let r=Math.max(t,jp())+wO,s={highest:t,answering:[],
silent:new Map};return await Ta(e,async o=>{try{let i=await o.laterKey(n)??0;i<=r&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof yt?s.answering.push(o):i instanceof Bt&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function Ta(n,e){let[t,r]=[new Array(n.length),n.entries()],s=async()=>{for(let[o,i]of r)t[o]=await e(i)};return await Promise.all(Array.from(
{length:gO},s)),t}function Ba(n,e){return n instanceof Se&&n.failure===e}function Pa({key:n},e,t){let[r,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return n.residence(r>s?r:s,t)}async function Ia(n,e,t){await _a(
n,e,t).catch(r=>{if(!(ot(r,"Full")||r instanceof Bt||Ba(r,"PartialList")))throw r})}async function su(n,e){let[{home:t,key:r},s]=[n,[...n.formerHomes.map(ou),...e]];t&&await _a(n,t,{notes:s}).catch(async o=>{
if(!Ba(o,"Outdated")||!r.phrase)throw o;let i=await Gn(n,r.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await _a(n,t,{notes:s,residence:Pa(n,i,Bn(n))})})}async function _a(n,e,t){let{notes:r=[],
residence:s=null,gap:o,untold:i=[]}=t,a=n.mayLackGroups&&!s?"Unfollowed":n.isFirstHome?null:"Unknown";if(!await Yv(n,e,{notes:r,gap:o??(a&&{kind:a})},l=>({kind:"Deposit",value:n.key.signed(x.deposit,{
home:e.server,vault:{...l,residence:s},untold:i})})))throw new Se("PartialList")}async function Jv(n,e,t,r,s){await Yv(n,t,s,(o,i)=>{let[a,c]=[x.vaultList(r),{...o,joined:i?r.joined:[]}];return{kind:"\
Relist",value:e.recovery().signed(x.relisting,{home:t.server,over:a,vault:c})}})}async function Yv(n,e,t,r){let s=n.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=O.vaultNotes,i=o||t.gap?.
kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,O.vaultNotes),gap:i};return await Ye(e,r(a,o),"Done",n.timeLimitMs).catch(c=>{throw ot(c,"NotAllowed")?new Se("Outdated"):
c}),o}async function Zv(n){let[{key:e,home:t},r]=[n,new Map];if(!e.phrase)throw new Se("NeedsPhrase");let s=await Gn(n,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new Se("Outdated");let o=Pa(
n,s,Bn(n)),i=async({notes:l,gap:f},u)=>{let h=qp(l.filter(({kind:d})=>d==="Group"));t&&await Ia(n,t,{notes:h,residence:o,untold:u,gap:n.mayLackGroups?{kind:"Unfollowed"}:f})},a=async({link:l,held:f,error:u})=>{
try{if(!f&&!Ba(u,"NoAccount"))throw u;await Ia(n,l,{residence:o})}catch(h){ot(h,"NotRegistered")||r.set(l.server,h)}};await i(s,[]),await Promise.all(s.homes.slice(t?1:0).map(a));let c=s.homes.filter(
({link:l})=>r.has(l.server)).map(({hint:l})=>l);return await i(r.size===0?await Gn(n,e.phrase):s,c),r}async function Qv(n,e){let{key:t,home:r,timeLimitMs:s}=n;if(!r)throw new RangeError("the client ha\
s no home");let o=t.phrase&&await Gn(n,t.phrase),i=o?.at(r.server);o&&i?.held&&!ya(i)&&await Ia(n,r,{residence:Pa(n,o,null)});for(let a of t.phrase?[t.phrase.recovery(),t.first]:[t.first]){let c=l=>a.
signed(x.unregistration,{user:t.public,home:r.server,handle:e,place:l});try{return await lf(r,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!ot(l,"NotAllowed"))throw l}}throw new Se(t.phrase?"Out\
dated":"NeedsPhrase")}function eb(n){return re(Ae,n).length<=O.noteBytes/2}function ou(n){return n.addresses.length<=1||eb(n)?{kind:"Home",value:n}:ou({...n,addresses:n.addresses.slice(0,-1)})}function Na({
id:n,card:e}){let t=(e?[e.value.hint]:[]).filter(eb);return{kind:"Group",id:n,hints:t}}function li(n,e,t){let r=new Map;for(let s of t)s.kind==="Group"&&r.set(s.id,[...s.hints,...r.get(s.id)??[]]);for(let{
id:s}of e)r.delete(s);return[...e.map(s=>Vn.restore(n,s.save())),...[...r].map(([s,o])=>new Vn(n,s,o))]}function qp(n){let e=new Map;for(let t of n)t.kind==="Group"&&(t.hints.length>0||!e.has(t.id))&&
e.set(t.id,t);return[...n.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function tb(n){let{key:e,home:t}=n;if(!e.phrase)throw new Se("NeedsPhrase");let r=await Gn(n,e.phrase);if(!t||!Ba(r.at(t.server)?.error,"NoAccount"))return r;let{phrase:s}=e;return _a(n,t,{}).then(
()=>Gn(n,s),()=>r)}function Kp(n,e){let t=e.moveFrom(n.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new Se("Moved");return t}async function nb(n,e,t,r){let s=li(n,t,e.notes),
o=Math.max(e.latest?.keys.number??0,n.key.keys.number),{highest:i,answering:a,silent:c}=await Xv(n,s,o),l=n.key.replacement(Math.max(i,e.gap?jp():0)),f=n.home?l.atHome(Bn(n)):l,{isTaken:u,refusals:h,unreached:d}=await xO(
{...n,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new Se("NobodyToTell");let m=!r&&e.moveFrom(n.home?.server)!==null,g=vO(n,e,r)??d??(m?new Se("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:r,doubt:g,silent:c}}async function xO(n,e,t){let r=[],s=d=>d.then(()=>!0,p=>{r.push(p)}),o=Pa(n,e,Bn(n)),i=d=>Ia(n,d,{residence:o}).catch(
async p=>{let m=p instanceof se&&n.key.phrase&&await kp(n,n.key.phrase,d);if(!m||m.keyring.keys.number!==n.key.keys.number)throw p}),a=({link:d,held:p})=>p&&s(i(d)),c=e.at(n.home?.server),l=c&&await a(
c),f=[l,...await Promise.all(e.homes.filter(d=>d!==c).map(a))],[u]=r,h=async d=>{if(await d.laterKey(n.timeLimitMs)!==null)throw new U("WrongKey")};return l||f.push(...await Ta(li(n,t,[]),d=>s(h(d)))),
{isTaken:f.includes(!0),refusals:r,unreached:u}}function vO({key:n,home:e,mayLackGroups:t},{homes:r,hasMore:s,gap:o},i){let a=r.find(({link:l,held:f})=>!f&&(!i||l.server===e?.server)),c=s||o?.kind==="\
Unfollowed"||o&&!n.isBound||!e&&t;return a?.error??(c&&!i?new Se("PartialList"):null)}async function rb(n,e,t){let[r,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),new Map,n.key],i=f=>f.announceKeys(t!==null).
catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return su(n,e.map(Na)).then(()=>null);let f=await Gn(n,o),u=li(n,[],f.notes).filter(({id:p})=>!r.has(p)),h=bO(n,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.
all([h,Ta(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),Ta(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??null,groups:s}}async function bO(n,e,t,r,s){let o=t.
at(n.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(l=>l!==o&&l.held?.keyring.keys.number!==n.key.keys.
number).filter(i).map(({hint:l})=>ou(l)),...qp([...t.notes,...r.map(Na)])];await Jv(n,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var ys=class n{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:r,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!tt(c,O.labelBytes))throw new RangeError(`a name has at most ${O.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new Ji(r,s.server,r.addresses(s)):null,[m,g]=[new bl(r,p!==null),new tu(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},v=w&&fn(w)?w:null;
this.user={key:t instanceof Yt?t:Yt.import(t.exportSeed()),name:c,home:p,homeHint:v,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:r,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:r.public,home:s.server,handle:e,certificate:r.credential};await lf(s,l=>{let f=r.signed(x.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return Qv(this.user,e)}async homeCard(){let{home:e,timeLimitMs:t}=this.user;if(!e)throw new RangeError("the client has no home");let r=Yo((await Ye(
e,{kind:"Card"},"Card",t)).value);if(r?.value.hint.server!==e.server)throw new Ee("Shape");return r.value}pushKey(){return Kv(this.user)}wakeFor(e,t){return $v(this.user,e,t)}get keyring(){return this.
user.key}get home(){return this.options.home}withKeys(e){return new n({...this.options,key:e})}static async recover(e,t){let{user:r}=new n({...t,key:e.recovery()}),s=await Gn(r,e),o=s.moveFrom(t.home?.
server)!==null,i=o?Kp(r,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new Se("NoAccount");let c=s.latest??Yt.restore(e,null),l=o?c.atHome(s.residence?.
home??null):i?c.atHome(Bn(r)):c,f=s.homes.filter(d=>d!==a&&!(i&&ya(d))).map(({hint:d})=>d),u=new n({...t,key:l,home:i,formerHomes:f,mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new Se("P\
artialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return su(this.user,[{kind:"Handle",value:e},...t.map(Na)])}async tellFormerHomes(){let{key:e,
formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:Zv(this.user).catch(r=>new Map(t.map(({server:s})=>[s,r])))}replacement(e){return this.nextClient(e,!1)}replacementOfAll(e){return this.
nextClient(e,!0)}async nextClient(e,t){let r=await tb(this.user),s=Kp(this.user,r),{user:o,options:i}=s?new n({...this.options,home:s}):this,{keyring:a,groups:c,notes:l,...f}=await nb(o,r,e,t),u=new n(
{...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return rb(this.user,e,this.replacing)}withGroups(e,t){let r=t.find(s=>s.kind===
"Handle")?.value??null;return{client:this,groups:li(this.user,e,t),handle:r,gap:null}}async found(e,t,r="SinceJoin"){if(!tt(t,O.streamNameBytes))throw new RangeError(`a name has at most ${O.streamNameBytes}\
 bytes`);let s=`${e.server} ${r} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,r);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t),i}catch(i){throw this.
unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Vv(this.user,e,t)}async chartered(e,t){let{addresses:r}=e;this.keyring.homeProof(Bn(this.user),ce);let{id:s,part:o}=await zv(this.user,e,t),i=this.
group(s,r?[{server:e.server,addresses:r}]:[]);return i.learn(o),i}async join(e,t){let r=Fn(e),s=this.invited(r);return{group:s,session:await s.join(r,t)}}async preview(e,t=F()){let r=Fn(e);return this.
invited(r).preview(r,t)}async diagnose(e){return Wv(this.user,Fn(e))}invited(e){return new Vn(this.user,e.group,e.hints,e)}group(e,t=[]){return new Vn(this.user,e,t)}async open(e,t){let r=await e.read(),
s=r===null?await t():this.restore(r);return s.keepIn(e),r===null&&await s.persist(),s}inbox(e){return new ru(this.user,e)}restore(e){return Vn.restore(this.user,e)}};var xs=class{addresses({web:e}){return e&&kO(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:r}){let s={method:"POST",body:t,signal:r,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+cw,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function kO(n){if(!URL.canParse(n))return!1;let{protocol:e,hostname:t}=new URL(
n);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function P(n,e,...t){let r=document.createElement(n);return e&&(r.className=e),r.append(...t),r}function Ue(n,e,...t){let r=P("button",n,...t);return r.type="button",r.addEventListener("click",e),r}function sb(){
let n=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",n,{capture:!0})}function Q(n){let e=document.getElementById(n);if(!e)throw new Error(`the page has no #${n}`);
return e}function de(n){return P("bdi","",Pn(n))}function Pn(n){return n.replace(/\p{Bidi_Control}/gu,"")}function iu(n){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(n)?.[0]}function vs(n){
return n.required=!0,n.addEventListener("input",()=>n.setCustomValidity(iu(n.value)?"":"Type a name that can be seen.")),n}function $p(n){return iu(n)?.toUpperCase()??""}function au(n,e){let t=P("span",
"avatar",$p(e));return t.style.setProperty("--hue",String(Number.parseInt(n.slice(0,4),16)%360)),t.dataset.key=n,t.ariaHidden="true",t}function cu(n,e){let t=n.querySelector(".unread")??n.appendChild(
P("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function bs(...n){let e=Object.assign(Ue("close",()=>t.remove()),{ariaLabel:"Close"}),t=P("p","banner",P("span","",...n),e);return t}
function jr(n){let e=P("code","",n.slice(0,8));return e.title=n,e}function ze(n,e){return`${n.toLocaleString("en")} ${e}${Number(n)===1?"":"s"}`}function lu(){let{port1:n,port2:e}=new MessageChannel;return new Promise(
t=>{n.onmessage=t,e.postMessage(null)}).finally(()=>n.close())}function fu(n){let e=[[86400,"day"],[3600,"hour"],[60,"minute"]],[t,r]=e.find(([s])=>n%s===0)??[1,"second"];return ze(n/t,r)}var ob={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},uu=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(ob))this.lines.
set(e,Object.assign(P("li",""),{id:`check-${e}`})),this.set(e,"waiting");Q("checks").replaceChildren(...this.lines.values())}set(e,t,...r){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(Q("details").className=`pill mark ${t}`),s?.replaceChildren(P("strong","",ob[e],P("span","unseen",`: ${t}. `)),P("small","",...r))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),r=P("span","who",...t?[de(t)," "]:[],jr(e));return r.dataset.server=e,r}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${ze(e.records.length,"signed record")} from that id`);let r=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return P("li",a?"current":"",this.server(o),P("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});Q("tenures").replaceChildren(...r)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${ze(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var SO=2e3;function Ha(n){return(n instanceof se?n.errors.map(({cause:t})=>t):[n]).find(t=>t instanceof Ee)}async function Ut(n,e=t=>{}){for(;;){let t=new Promise(r=>setTimeout(r,SO*(1+Math.random())));
try{return await n()}catch(r){if(!(r instanceof se||r instanceof Jt)||Ha(r))throw r;e(r),await t}}}var Vp=(n,e)=>e.some(t=>n instanceof t),ib,ab;function EO(){return ib||(ib=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function OO(){return ab||(ab=["advance","continue","continueP\
rimaryKey"].map(n=>IDBCursor.prototype[n]))}var zp=new WeakMap,Wp=new WeakMap,hu=new WeakMap;function AO(n){let e=new Promise((t,r)=>{let s=()=>{n.removeEventListener("success",o),n.removeEventListener(
"error",i)},o=()=>{t(ao(n.result)),s()},i=()=>{r(n.error),s()};n.addEventListener("success",o),n.addEventListener("error",i)});return hu.set(e,n),e}function MO(n){if(zp.has(n))return;let e=new Promise(
(t,r)=>{let s=()=>{n.removeEventListener("complete",o),n.removeEventListener("error",i),n.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{r(n.error||new DOMException("AbortError","AbortError")),
s()};n.addEventListener("complete",o),n.addEventListener("error",i),n.addEventListener("abort",i)});zp.set(n,e)}var Xp={get(n,e,t){if(n instanceof IDBTransaction){if(e==="done")return zp.get(n);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return ao(n[e])},set(n,e,t){return n[e]=t,!0},has(n,e){return n instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in n}};function ub(n){Xp=n(Xp)}function RO(n){return OO().includes(n)?function(...e){return n.apply(Jp(this),e),ao(this.request)}:function(...e){return ao(n.apply(Jp(this),e))}}function LO(n){return typeof n==
"function"?RO(n):(n instanceof IDBTransaction&&MO(n),Vp(n,EO())?new Proxy(n,Xp):n)}function ao(n){if(n instanceof IDBRequest)return AO(n);if(Wp.has(n))return Wp.get(n);let e=LO(n);return Object.is(e,n)||
(Wp.set(n,e),hu.set(e,n)),e}var Jp=n=>hu.get(n);function hb(n,e,{blocked:t,upgrade:r,blocking:s,terminated:o}={}){let i=indexedDB.open(n,e),a=ao(i);return r&&i.addEventListener("upgradeneeded",c=>{r(ao(
i.result),c.oldVersion,c.newVersion,ao(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var CO=["get","getKey","getAll","getAllKeys","count"],TO=["put","add","delete","clear"],Gp={};function cb(n,e){if(!(n instanceof IDBDatabase&&!(e in n)&&typeof e=="string"))return;if(Gp[e])return Gp[e];
let t=e.replace(/FromIndex$/,""),r=e!==t,s=TO.includes(t);if(!(t in(r?IDBIndex:IDBObjectStore).prototype)||!(s||CO.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return r&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return Gp[e]=o}ub(n=>({...n,get:(e,t,r)=>cb(e,t)||n.get(e,t,r),has:(e,t)=>!!cb(e,t)||n.has(e,t)}));
var IO=["advance","continue","continuePrimaryKey"],lb={},Yp=new WeakMap,db=new WeakMap,_O={get(n,e){if(!IO.includes(e))return n[e];let t=lb[e];return t||(t=lb[e]=function(...r){Yp.set(this,db.get(this)[e](
...r))}),t}};async function*BO(...n){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...n)),!e)return;e=e;let t=new Proxy(e,_O);for(db.set(t,e),hu.set(t,Jp(e));e;)yield t,e=await(Yp.get(t)||
e.continue()),Yp.delete(t)}function fb(n,e){return e===Symbol.asyncIterator&&Vp(n,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&Vp(n,[IDBIndex,IDBObjectStore])}ub(n=>({...n,get(e,t,r){return fb(
e,t)?BO:n.get(e,t,r)},has(e,t){return fb(e,t)||n.has(e,t)}}));var co=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async r=>{let{store:s,done:o}=r.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,r=await t?.catch(()=>null);try{if(r)return await e(r)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=hb(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ks="guildhall.keys",PO=new co(ks,"keys");function Zp(){let[n,e]=[localStorage.getItem(ks),localStorage.getItem("guildhall.key")];return n?JSON.parse(n):e?{keyring:e}:null}var pb;async function mb(){
await Qp(n=>n??Zp()??em(Yt.generate()))}function gn(){return Zp()??pb}async function Qp(n){let e=await PO.update(ks,t=>JSON.stringify(n(t?JSON.parse(t):null)));pb=JSON.parse(e),localStorage.setItem(ks,
e)}function Ua(n){return Qp(()=>n)}function fi(n){return Qp(e=>({...e??gn(),...n}))}function em(n){return{keyring:n.export(),unsaved:n.phrase?.words()}}function tm(n){let e=Zp();return e!==null&&Yt.import(
e.keyring).public===n}var nm=({id:n})=>`guildhall.told.${n}`;function rm(n){n.chain&&localStorage.getItem(nm(n))===null&&sm(n)}function du(n){return rm(n),Number(localStorage.getItem(nm(n)))}function sm(n){localStorage.setItem(
nm(n),`${n.chain?.current.loss??0}`)}var gb=(n,{id:e})=>`guildhall.unstored.${n}.${e}.`,om=0;async function im(n,e,t){let r=gb(n,e)+t.id;om=Math.max(om+1,Date.now());try{localStorage.setItem(r,Ra({order:om,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(r))}function wb(n,e){let r=Object.keys(localStorage).filter(s=>s.startsWith(gb(n,e))).map(s=>({key:s,item:Pp(localStorage.getItem(s)??"")}));
return r.sort((s,o)=>s.item.order-o.item.order),Promise.all(r.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):im(n,e,o)))}var pu="guildhall.group.",yb="guildhall.open.",NO=2e3,HO=new Intl.Collator(void 0,{numeric:!0});function vb(){navigator.storage?.persist()}function ui(){return localStorage.getItem("guildhall.name")??
""}function Da(n){localStorage.setItem("guildhall.name",n)}function qr(){return Object.keys(localStorage).filter(t=>t.startsWith(pu)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,r)=>HO.
compare(t.name,r.name))}var xb=new co("guildhall","groups"),bb=new co("guildhall.memberships","memberships");async function kb(){for(let n of await bb.readAll()){let{user:e,id:t,name:r}=JSON.parse(n);
!Ss(t)&&tm(e)&&localStorage.setItem(pu+t,JSON.stringify({id:t,name:r}))}}function UO(n){return{read:()=>xb.read(n),update:async e=>{await xb.update(n,e)}}}var hr=class n{constructor(e,t,r,s){this.group=
e;this.user=t;this.store=r;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(yb+e.id)??s?.open??e.id,rm(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,r=null){let[s,o]=[Ss(t),UO(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):r?e.invited(r):e.group(t);return i===null&&c.markDeliveredRead(),new n(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),wb(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(yb+this.group.id,e),this.list(Ss(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:r}]=[this,this.keep()],s=Ss(r)?.name!==t;await Promise.all([this.group.persist(),s&&bb.update(r,()=>JSON.stringify({user:e,id:r,name:t}))]),this.list(void 0)}list(e){if(!tm(this.
user))return;let{group:t,name:r="",open:s,end:o}=this,i={id:t.id,name:r,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(pu+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},NO)}};function Ss(n){return JSON.parse(localStorage.getItem(pu+n)??
"null")}function Dt(){return Yt.import(gn().keyring)}function Eb(){let n=({public:t,keys:r})=>`${t} ${r.number}`,e=n(Dt());addEventListener("storage",({key:t})=>t===ks&&n(Dt())!==e&&location.reload())}function yu(){
return gn().unsaved}function mu(n){return Promise.all(qr().map(async({id:e})=>(await hr.open(n,e)).group))}function DO({home:n,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(n)throw n}var FO=3e3,wu=class{constructor(e){this.home=e;this.options={home:e,transport:new xs}}home;options;isReplacing=!1;client(e=""){
let[t,r]=[Dt(),!!gn().listed];return new ys({...this.options,key:t,name:e,protectsOwnership:!yu(),mayLackGroups:r&&!t.isBound,isFirstHome:!r})}async register(e,t){await e.register(gu(e),t).catch(r=>{if(!(r instanceof
Te&&r.problem.kind==="HandleTaken"))throw r})}async registerUnlessSilent(e){let t=new Promise(r=>setTimeout(r,FO));await Promise.race([Ut(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(gu(e),[t,...await mu(e)]),gn().listed||await fi({listed:!0}))}async addPhrase(){let e=gn();await Ua(em(Dt().withRecovery()));let t=this.client();await t.deposit(gu(t),[]).catch(async r=>{
throw r instanceof Se&&await Ua(e),r}),DO(await t.announceKeys(await mu(t)))}async confirmSaved(e){let t=this.client(),{server:r,addresses:s=[]}=this.home,o=t.keyring.unlocked(ir.parse(e)).atHome({server:r,
addresses:s});await this.register(t),await t.deposit(gu(t),await mu(t)),await fi({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,r){let s=this.client().withKeys(Dt().unlocked(ir.parse(
e))),o=await mu(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await Ua({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:Ss(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>r.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await fi({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await Sb(i,a.slice(o.length))}async restore(e){let[{client:t,groups:r,gap:s},o]=[await ys.recover(ir.parse(e),this.options),
Dt()],i=o.public===t.keyring.public;if(!i&&qr().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await Ua({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===gn().keyring?gn().unfinished:void 0}),await Sb(t,r)}};async function Sb(n,e){let t=async r=>{let s=await r.snapshot().
catch(()=>null),o=await hr.open(n,r.id);o.group.merge(r.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??r.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function gu({keyring:n}){
return`web-${n.public.slice(0,16)}`}var Ob="No server could answer for this group. Try again in a moment.",jO={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",PassInvalid:"This pass is used, has expired, or is for another key than this browser's. Ask for a new one.",TimedOut:"\
A moderator has timed you out.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite lets you in."};function am(n,e){return n instanceof se&&n.
errors.some(({cause:t})=>t instanceof Te&&t.problem.kind===e)}function Kr(n){let e=n instanceof U&&jO[n.refusal];if(e)return e;if(n instanceof Te&&n.problem.kind==="Full")return"This server is full, a\
nd takes no more accounts. Ask its operator for more room.";if(n instanceof Kt)return`No receipt came, so that may or may not be saved. ${Kr(n.cause)}`;if(n instanceof cn)return"The server has lost a \
ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(n instanceof Xt)return"The server is full. Members can still read, leave and delete. Ask its operator for mo\
re room.";let t=o=>am(n,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the\
 operator of its server.";if(n instanceof Te&&n.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(cm(n))return`This server does not let you register. As\
k its operator for a token, or to allow your key: ${Dt().public}`;let r=Ha(n);if(r)return`A server's answer failed the check \u201C${r.failure}\u201D, and was thrown away.`;if(n instanceof se)return Ob;
let s=Pn(n instanceof Error?n.message:String(n));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function Ab(n){let e=Kr(n instanceof Kt?n.cause:n);return`${e===Ob?"No receipt has come yet.":e} The\
 page keeps trying.`}function cm(n){return n instanceof Te&&n.problem.kind==="NotAllowed"}function De(n,...e){let t=n instanceof Ge&&n.evidence,r=t?Ue("link",()=>qO(t),"Save the evidence"):"";Q("probl\
em").replaceChildren(bs(Kr(n),r&&" ",r,...e))}async function xu(n,e){n.inert=!0;try{await e()}catch(t){n.inert=!1,De(t)}}function $r(){Q("problem").replaceChildren()}function qO(n){let e=URL.createObjectURL(
new Blob([new Uint8Array(n)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Wr=Q("dialog");function Ct(n,e,t,r){let s=!1,[o,i]=[P("p",""),P("button","",t)];[o.role,i.type,Wr.ariaLabel]=["alert","submit",n];let a=Ue("link",()=>Wr.close(),"Not now"),c=P("form","",P("h1","",
n),...e,o,P("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await r(),s=!0,c.isConnected&&Wr.close()}catch(f){o.append(Kr(f))}i.
disabled=!1}),Wr.replaceChildren(c),Wr.onclose=()=>Wr.open||c.remove(),Wr.open||Wr.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Wr.addEventListener("close",()=>l(s),{once:!0}))}
function At(n,e){return P("label","",n,e)}var bu=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let r=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!r,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);Es("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";Es("new-channel",i&&(()=>this.createChannel(e))),Q("timelines").classList.toggle("moderated",!!(e&&e.role!=="Member")),
Es("lockdown",i&&(()=>this.lockDown(!e.settings.rules.locked))),Q("lockdown").textContent=e?.settings.rules.locked?"Lift the lockdown":"Lock this group down";let a=t?.channel;if(Es("change-channel",i&&
a&&(()=>this.changeChannel(t.id,a))),t&&te(t.id)){Es("make-invite",i&&(()=>this.invite(e,e))),Es("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),Q("leave").textContent="Stop \
following this channel";return}Es("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;Es("leave",t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),Q("leave").textContent=
`Leave this ${c?"group":"circle"}`}createChannel({settings:e}){let[t,r]=[vs(P("input","")),vu(e.full_since!==null)],s=["Every member can read a channel.",At("Name",t),At("Newcomers can read what came \
before them",r)];Ct("New channel",s,"Create",async()=>this.enter(await Jh(this.group,t.value.trim(),r.checked?"Full":"SinceJoin")))}changeChannel(e,t){let r=Object.assign(vs(P("input","")),{value:t.name}),
s=vu(t.is_archived),o=[At("Name",r),At("Archived: it can be read, and nobody posts",s)];Ct("Change this channel",o,"Save",async()=>{r.value.trim()!==t.name&&await Yh(this.group,e,r.value.trim()),s.checked!==
t.is_archived&&await Zh(this.group,e,s.checked)})}lockDown(e){let[t,r,s]=e?["Lock down?","Nobody joins, and only the group's moderators post, in any stream.","Lock down"]:["Lift the lockdown?","Member\
s can post again, and invites work.","Lift"];Ct(t,[r],s,()=>this.group.set(this.group.id,{kind:"Rule",value:{kind:"Locked",value:e}}))}createCircle(){let e=vs(P("input",""));Ct("New circle",["Only tho\
se whom you invite can see a circle, or tell that it exists.",At("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(e.value.trim())))}invite(e,t){let r=e.role==="Member"?[t.id]:[e.id,
t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=f=>P("div","",`${s} the link can join `,de(t.settings.name),` ${f}.`),{previewed:i}=e.settings.rules,[a,c]=[vu(i),vu(!1)],
l=[At("All links show the group's name, topic and size",a),t.id===e.id?At("This one lasts until it is revoked, even if my key changes",c):""];Ct("Invite people",[o("for 7 days"),...e.role==="Owner"?l:
[]],"Make a link",async()=>{let{group:f}=this;a.checked!==i&&await f.set(f.id,{kind:"Rule",value:{kind:"Previewed",value:a.checked}});let u=c.checked?f.lastingInvite({validForS:1/0}):f.invite(r),h=new URL(
`#${await u}`,location.href).href,d=Object.assign(P("textarea",""),{value:h,readOnly:!0,rows:5});Ct("Invite people",[o(c.checked?"until it is revoked":"for 7 days"),At("Link",d)],"Copy",()=>navigator.
clipboard.writeText(h)),d.select()})}leave({id:e,settings:t}){let r=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",de(t.name),`${r}. Your messages stay.`];Ct("Leave?",
[P("div","",...s)],"Leave",()=>this.group.leave(e))}};function vu(n){return Object.assign(P("input",""),{type:"checkbox",checked:n})}function Es(n,e){Object.assign(Q(n),{hidden:!e,onclick:e||null})}var hi=class{root;choose;name=de("");constructor(e,t){this.choose=Ue(e,t,this.name),this.root=P("li","",this.choose)}draw(e,t,r){this.name.textContent!==Pn(e)&&(this.name.textContent=Pn(e)),cu(this.choose,
t),this.choose.ariaCurrent=String(r)}};var Mb="0".repeat(64),ku=class{constructor(e,t,r){this.group=e;this.choose=t;this.onChange=r}group;choose;onChange;rows=new Map;buttons=new Map;listed=Mb;wanted=Mb;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new hi("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Ut(()=>Hi(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof U||De(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),r=Q("channels");(t.length!==r.children.length||t.some((s,o)=>s!==r.children[o]))&&r.replaceChildren(...t)}};var Su=class{constructor(e,t,r){this.user=e;this.stream=t;this.send=r;this.box.value=sessionStorage.getItem(this.key)??"";let s=Q("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=Q("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){Q("compose").hidden=!this.box.
value}submit(){$r();try{if(new TextEncoder().encode(this.box.value).length>O.bodyBytes)throw new RangeError(`a message has at most ${ze(O.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){De(e)}}};var KO={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},$O="This group cannot be reached. It will catch up by itself.",WO="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[GO,VO]=[5,2e3],Eu=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Kr(e.cause)}`,this.isOut||=e.cause instanceof se||e.cause instanceof
Jt,this.isBroken||=["Rollback","Fork"].includes(Ha(e.cause)?.failure??""),am(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>GO?setTimeout(t,VO):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof se||De(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),Q("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${WO}.`:this.
isOut?$O:"";Q("outage").textContent!==e&&(Q("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&KO[this.awaited],r=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",r?"running":"passed",r??"Each commit links to the last")}};var Rb=5,zO={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Revoke:"t\
he end of an invite"};function XO(n){return n.kind==="Create"?P("span","","the circle ",de(n.name)):n.kind!=="Message"?zO[n.kind]??"a change":/^text\//i.test(n.content_type)?de(new TextDecoder().decode(
n.body).slice(0,80)):"a message"}function lm(n){return[...n.slice(0,Rb).flatMap((t,r)=>[r>0?", ":"",XO(t)]),n.length>Rb?", and more. ":". "]}var di=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.
assign(P("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().
filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===
0];let r=lm(e.map(({addressed:c})=>c.entry.content)),s=Ue("link",()=>xu(s,()=>this.each(e,c=>this.repeat(c))),"Send again"),o=Ue("link",()=>this.each(e,c=>this.group.dismiss(c)),"Dismiss"),a=[`The ser\
ver ${e.every(({isCertain:c})=>c)?"has":"may have"} lost ${ze(e.length,"commit")} of yours: `,...r];this.root.replaceChildren(P("p","",...a,s," ",o))}async repeat(e){await this.group.repeat(e).catch(t=>{
let r=t instanceof Kt?t.cause instanceof U:t instanceof U&&t.refusal==="NoAccess";if(r&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),De("it is too late to bring that circle b\
ack. Make a new one");if(!(r||t instanceof U||t instanceof rr))throw t;De(t)})}async each(e,t){let r=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),r&&
!this.hasJoin&&location.reload()}}};var Ou=class{lines=new Map;show(e,...t){this.drop(e);let r=bs(...t);this.lines.set(e,r),Q("notice").prepend(r)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function Au(n){return n?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Mu(n){return`The group has gone on from a copy. What was saved after ${new Date(n*1e3).toLocaleString()} may be lost.`}function Lb({current:{copied:n,
server:e},tenures:t},r){let[s,o]=[r.server(e),t.at(-2)?.server===e];return n!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var JO=20,Ru=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=P("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,r=await Ut(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!r||e!==this.asked||(this.mayHaveAny=r.length>0,JSON.stringify(r)===this.drawn))return;this.drawn=JSON.stringify(r);let s=r.sort((a,c)=>c.expires-
a.expires).slice(0,JO),o=r.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[P("li","offer",`and ${ze(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:r}){let s=async a=>{await xu(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ue("l\
ink",()=>s(a),a)),i=P("li","offer",P("span","",this.people.label(r)," offers you a place in ",de(t)),...o);return i}};var Lu=class{constructor(e,t,r){this.user=e;this.group=t;this.screen=r;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let s=(o,i)=>Ue("link",()=>Promise.all(this.failed().map(i)).catch(De),
o);this.summary.append(P("span",""),s("Send all again",({id:o,content:i})=>i&&this.outbox.retry(o)),s("Discard all",({id:o})=>this.outbox.discard(o))),Q("outbox").before(this.summary)}user;group;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.
assign(P("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(({failure:e,isNeedless:t})=>e&&!t)}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),
e,{kind:"Message",content_type:"text/plain",body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:r}){let s=`retract ${e} ${t} `;if(!r||[...this.rows.keys()].some(i=>i.startsWith(s)))return;
let o={kind:"Retract",position:t,salt_hash:x.salt(r.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:r})=>r.author));for(let{
id:r,status:s,authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(r);this.draw()}add(e,t,r){im(this.user,this.group,{id:e,stream:t,content:r}).catch(De),this.start(),Q("outbox").
lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.
rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,r]=[this.failed().length,new Set(this.
group.lost().map(({addressed:a})=>a.stream))],s=[...e.values()].filter(a=>this.drawRow(a,r.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${ze(t,"message")} m\
ay not be in the group.`);let o=s.findLast(({status:a})=>a==="Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(
c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:r,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.
seen.has(t)&&!e.isNeedless:(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(r)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let r=this.screen.stream(e)?.timeline.
member.floor;return r!==void 0&&(t??r)>=r}drawRow(e,t){let r=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);if(r.status===s+i)return!1;let a=(f,u)=>Ue("link",()=>u().catch(De),f),c=s===
"held"||s==="failed"&&e.content,l=P("small","",o,de(r.streamName),i);return c&&l.append(a("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&l.append(a(c?"Discard":"Dismiss",()=>this.
outbox.discard(e.id))),[r.status,r.shown.className]=[s+i,s],r.shown.lastElementChild?.replaceWith(l),!0}addRow({id:e,stream:t,content:r}){let s=this.screen.stream(t),o=r?.kind==="Retract"?["Retract: ",
de(s?.timeline.textAt(r.position)?.slice(0,80)??`#${r.position}`)]:[de(r?.kind==="Message"?new TextDecoder().decode(r.body):"")],i=P("li","",P("p","unsent",...o),P("small","")),a={shown:i,content:r,streamName:s?.
name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),Q("outbox").append(i),a}describe(e,t){let[{status:r,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.
stream(e.stream)?.slowS;return i?["failed","To ",`: Slow mode is on, so wait ${ze(i,"second")} after your last post.`]:s?["failed","To ",`: ${YO(s,e.content!==null,t)}`]:r==="Waiting"?o?["held","To ",
`: ${Ab(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function YO(n,e,t){return n==="Unknown"&&(t||!e)?
"The server has lost this, as far as this page can tell.":n==="Unknown"?"It may have been saved before you were removed.":n==="OverQuota"?"It is longer than you may write in this group for now.":n==="\
Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":n==="Lost"?"The server has lost a message of yours, which this browser no longer has.":Kr(n==="NotMember"?
new rr:new U(n))}var ZO=500,Cu=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=P("span","who",de(this.nameOf(e))," ",jr(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return au(e,this.
nameOf(e))}keyTag(e,t,r){let s=P("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:r}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:r,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(r)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:r})=>t.class==="Purge"&&r)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:r}){let s=this.keyNumbers.
get(e)??r.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,r.number)),r.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await lu();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Ut(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let r=e.filter(o=>!t.has(o)),s=r.length>0?await Ut(()=>this.recentNames()):null;for(let o of r)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof U||De(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:ZO});for(let{
author:r,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(r,s.profile.name):s.kind==="SetProfile"?e.set(r,s.value.name):s.kind==="SetName"&&e.set(r,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",r=e.querySelector("bdi"),s=r?this.nameOf(t):$p(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(r??e).textContent!==s&&((r??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return iu(t)?Pn(t):
"someone"}};var QO=1e3,Cb=40,Tb={Owner:0,Moderator:1,Member:2},Tu=class{constructor(e,t,r,s){this.group=e;this.stream=t;this.people=r;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Ut(()=>this.list()),this.listed=t;for(let[r]of this.shown())
this.people.want(r);this.onChange()}}catch(t){t instanceof U||De(t)}this.isListing=!1}}follow(e){e.members<=Cb&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),r=t.map(([o,i])=>P(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":P("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...r,P("li",
"more",`and ${ze(s,"other")}`)]:r}shown(){return[...this.roles].sort(([,e],[,t])=>Tb[e]-Tb[t]).slice(0,Cb)}async list(){let e=new Map;for await(let[t,r]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,r),e.set(t,r.role).size>=QO)break;return e}};var eA=300,tA=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),nA=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),rA=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function fm({
header:n}){return rA.format(n.time*1e3)}function Fa(n,{position:e,id:t,header:r},...s){let o=r.time*1e3,i=P("span","stamp",tA.format(o),P("span","",` \xB7 #${e}`));return i.title=`${nA.format(o)}
Commit ${t}
Tenure ${r.tenure}`,P("li",n,...s,i)}function um(n,e){let t=` A message was here, and commit #${e} provably removed it.`;return Fa("withheld",n,P("p","",P("strong","","Withheld."),t))}function hm(n,e){
if(!n.entry)return um(n,n.purge);let{author:t,content:r}=n.entry,{people:s,checks:o}=e;if(r.kind==="Seal"){if(e.serverOf(n.header.tenure)===r.server)return Fa("event",n,P("p","",o.server(r.server)," t\
ook a new key for this group"));let f=[` Tenure ${n.header.tenure} sealed this stream. It goes on under `,o.server(r.server)];return Fa("seal",n,P("p","",P("strong","","Handoff."),...f))}if(r.kind!=="\
Message")return Fa("event",n,P("p","",...sA(r,s.label(t),e)));let i=/^text\//i.test(r.content_type)?P("p","text",Pn(new TextDecoder().decode(r.body))):P("p","opaque",`${ze(r.body.length,"byte")} of `,
de(r.content_type));i.dir="auto";let{signer:a}=n.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=Fa("message",n,s.avatar(t),P("div","author",s.label(t),c),i);return l.append(
t===e.me?Ue("link retract",()=>e.retract(n),"Retract"):Ue("link time-out",()=>e.timeOut(t),"Time out")),l.tabIndex=-1,l}function _b(n,{entry:e,header:t}){let r=JSON.stringify(n.entry?.annex.signer)===
JSON.stringify(e?.annex.signer);return n.entry?.author===e?.author&&r&&t.time-n.header.time<eA}function sA(n,e,{people:t,checks:r}){switch(n.kind){case"Create":return[e," created ",de(n.name)];case"Jo\
in":return[e," joined"];case"Add":return[e," added ",t.label(n.user)];case"Offer":return[e," offered a place to ",t.label(n.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a \
place"];case"Certify":case"CertifyAtHome":return[t.label(n.user),n.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return n.value.kind==="Archive"?[e,n.value.is_archived?
" archived a channel":" reopened a channel"]:[e,n.value.kind==="Create"?" created the channel ":" renamed a channel to ",de(n.value.name)];case"BeginChannel":return["This channel began"];case"Later":return[
e," did something that only a later release can show"];case"Jump":return["The server restarted"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last mem\
ber went, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(n.user)];case"Ban":return[e," banned ",t.label(n.user)];case"Unban":return[e," lifte\
d the ban on ",t.label(n.user)];case"SetRole":return[e," made ",t.label(n.user),` a ${n.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"\
SetProfile":return[e," changed their profile"];case"Set":return[e,...iA(n.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,n.is_paused?
" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${n.per_minute??"any number"} a minute`];case"KeepInvite":return[e,n.is_lasting?" made an invite the group's o\
wn":" gave an invite back to its maker"];case"Timeout":return n.for_s===0?[e," lifted the timeout of ",t.label(n.user)]:[e," timed ",t.label(n.user),` out for ${fu(n.for_s)}`];case"Retract":return[e,`\
 retracted #${n.position}`];case"Purge":return[e,` purged ${Ib(n.ranges)}`];case"Missing":return[`The copy lacked the texts of ${Ib(n.ranges)}`];case"PassOwnership":return[t.label(n.user)," is now the\
 owner"];case"Removal":return[t.label(n.user)," is no longer in the group"];case"Expire":return[`Messages before #${n.before} expired`];case"Rehome":return[t.label(n.user)," changed their home"];case"\
Home":return["The addresses of the home ",r.server(n.home)," were noted"];case"Loss":return[`The server went on from a copy. Anything from #${n.first_lost} until here is lost.`];case"Standby":return n.
value?[r.server(n.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",r.server(n.server)," was given up. Th\
at server may have read a copy."]}}function Ib(n){return n.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function oA({kind:n,value:e}){let t=e?"only moderators":"every member";
switch(n){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${ze(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Gu\
arded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Locked":return e?" locked the group down":"\
 lifted the lockdown";case"Previewed":return e?" let links show the group's name, topic and size":" let links show nothing of the group";case"Closed":return e?" closed the group":" opened the group ag\
ain"}}function iA(n){switch(n.kind){case"Name":return n.value?[" renamed this to ",de(n.value)]:[" changed the name"];case"Topic":return n.value?[" set the topic: ",de(n.value)]:[" changed the topic"];case"\
History":return[n.value==="Full"?" opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[n.value===null?" turned expiry off":` made messages expire after ${ze(
n.value,"second")}`];case"KeysOpen":return[` let ${n.value?"every member":"only moderators"} set application keys`];case"Later":return[" changed a setting that only a later release can show"];case"Rul\
e":return[oA(n.value)];case"Key":return[n.value?" set the key ":" removed the key ",de(n.name)]}}var Bb=1e3,dm=50,aA=80;function Pb({entry:n}){let e=n?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&n?.annex.covers.some(t=>t?.kind==="Salt")===!0}function cA({entry:n},e){let t=n?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:r,end:s})=>r<=e&&e<s)}var Iu=class{constructor(e,t,r,s,o,i){this.member=e;this.hidden=t;this.context=r;this.readBefore=
s;this.readAt=o;this.onRead=i;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;hidden;context;readBefore;readAt;onRead;top=P(
"div","top");list=P("ol","");root=P("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<aA}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:r,shown:s})=>r.position===e&&s.className==="message");return(t&&zf(t.commit)?.text)??null}jumpTo(e){let[t,
r]=[e[0],e.at(-1)];if(!(!t||!r||e.length<dm||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,r.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<Bb;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let r=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>r(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let r=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(r);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=r.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-Bb)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let r=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)r(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>r(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!r(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:hm(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:r,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],fm(r)],c=!i||fm(i.commit)!==a;s.querySelector(".day")?.remove();let l=r.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(P("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&_b(i.commit,r))})}withhold(e){if(e.
length!==0)for(let[t,r]of this.rows.entries()){let s=Pb(r.commit)&&e.find(a=>cA(a,r.commit.position));s&&this.reread(r,s.position).catch(De);let o=r.shown.className==="message"&&e.find(a=>Yl(a,r.commit));
if(!o)continue;let i=um(r.commit,o.position);r.shown.replaceWith(i),[r.shown,r.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let r=await Ut(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||r?.id!==e.commit.id||Pb(r))return;let o=hm(r,this.context);e.shown.replaceWith(o),this.rows[s]={commit:r,shown:o,purge:r.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let r=await this.readBefore(e).catch(i=>De(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(r??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,r=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===r)return;if(this.top.dataset.state=
r,t>e){let i=Ue("older",()=>this.loadOlder(t),`Load older (${ze((this.rows[0]?.commit.index??0n)-this.hidden,"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(
i);return}let{hidden:s}=this,o=s===0n?"This is the start of the stream.":`The ${ze(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(P("p","floor",P("strong","",
`Your floor is #${e}.`),` ${o}`))}};var lA=[600,3600,86400,7*86400],Nb=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"short"}),_u=class{constructor(e,t,r,s){this.group=e;this.me=t;this.people=r;this.notices=s;e.outbox.onChange(
()=>{let o=this.refused.size;for(let{id:i,failure:a}of e.outbox.items())a==="TimedOut"&&this.refused.add(i);this.refused.size>o&&this.tellOwn().catch(()=>{})})}group;me;people;notices;refused=new Set;async tellOwn(){
let e=await this.group.timeoutOf(this.me);e&&this.notices.show("timeout",`You are timed out until ${Nb.format(e*1e3)}.`)}async offer(e){let t=await this.group.timeoutOf(e),r=document.createElement("se\
lect");r.append(...lA.map(i=>new Option(fu(i),String(i)))),t&&r.append(new Option("Lift it","0"));let s=t?` is timed out until ${Nb.format(t*1e3)}.`:" will be able to read, but not to post anywhere in\
 the group.",o=[P("div","",this.people.label(e),s),At("From now",r)];await Ct("Time out",o,"Save",()=>this.group.timeOut(e,Number(r.value)))}};var Hb=20,fA=6e4,pi=class n{constructor(e,t,r,s){this.client=e;this.homeUrl=t;this.list=r;this.shown=s;n.current?.closed.abort(),n.current?.inbox?.close(),n.current=this,r.replaceChildren();for(let o of qr())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...r){let s=P("a","",P(
"span","unseen","Return to "),de(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(P("li","",s,...r))}async lookBack(e){let t=await hr.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let r=t.group.lost().length>0;this.addLink(e,` You are a member again.${r?" The server has lost commits of yours.":""}`)}async start(){let e=qr().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,Hb))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>hr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
Hb:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(r=>{this.askNow=r});for(let r of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(r)||(await r.snapshot().catch(
()=>{}),this.drawLoss(r));await Promise.race([t,new Promise(r=>setTimeout(r,fA))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==du(e)&&t.after(P("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:r,nextHopProtocol:s})=>r.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:r,stream:s,count:o}of this.inbox??[]){let i=(t.get(r)??0)-(e.get(s)??0)+(o??0);t.set(r,i),e.set(s,o??0);let[a,c]=[this.links.get(
r),this.groups.find(({id:l})=>l===r)];c&&this.drawLoss(c),a?cu(a,i):this.shown?.setUnread(s,o??0)}}};var uA=100,Bu=class{constructor(e,t,r,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,du(o)],this.people=new Cu(o,l=>this.notices.show(l,this.people.label(
l)," has replaced their key.")),this.actions=new bu(o,l=>this.select(l)),this.channels=new ku(o,l=>this.select(l),()=>{for(let l of this.streams.keys())this.draw(l);this.drawActions()});let a=new _u(o,
i,this.people,this.notices);this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:l=>o.chain?.tenures[l]?.server,retract:l=>this.pending.retract(l),timeOut:l=>{a.offer(l)}},this.composer=
new Su(i,o.id,(l,f)=>this.send(l,f)),this.liveness=new Eu(s,()=>r.register(t)),this.pending=new Lu(i,o,{stream:l=>{let f=this.streams.get(l);return f&&{name:this.nameOf(f),timeline:f.timeline,slowS:f.
state.settings.rules.slow_s}},setAwaited:l=>this.liveness.setAwaited(l)});let c=(l,f)=>{this.counts.set(l,f),this.draw(l)};this.unread=new pi(t,r.home.web,Q("others"),{group:o,setUnread:c})}kept;checks;streams=new Map;people;notices=new Ou;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
Q("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let r=new Ru(this.group,this.people),s=new di(this.group,()=>this.kept.save());Q("notice").after(r.root,s.root),this.group.outbox.onChange(()=>s.
draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.
showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),r.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.streams.get(this.
group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await lu()}finally{this.liveness.end()}if(this.composer.close(),r.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.
show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been\
 banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:r}=this;switch(e.kind){case"Snapshot":r.chain&&t.showChain(r.chain,r),t.showSnapshot(e.snapshot),this.
tellLoss();for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed\
 you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),te(this.selected)&&e.stream===r.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=
!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,
r);let s=Lb(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}tellLoss(){let[e,t]=[Au(this.group.chain),this.group.chain?.current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&
this.notices.show("handoff",Mu(e)),sm(this.group),this.unread.askNow())}open({state:e,member:t,storedMember:r,numbering:s}){let o=e.head.stream,i=this.streams.get(o),a=i?.state.numbering??s,c=s.continues(
a)?null:a.parting(s);if(o===this.group.id&&(this.people.holdTo(e.edits),c!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.channels.follow(e)),i?.timeline.member.joined===t.joined){
this.setState(i,e),c!==null&&i.timeline.keepOnly(s,c);return}i?.timeline.root.remove(),this.notices.drop(o),o===this.selected&&$r();let l=async p=>{let{page:m}=await this.group.read(o,{kind:"MessagesB\
efore",start:0n,end:p,count:uA});return this.noteVerified(m),m.filter((g,w)=>w===0||!g.isSkippable)},f=async p=>(await this.group.read(o,{kind:"From",start:p,count:1})).page[0],u=new Iu(t,r.floor,this.
context,l,f,p=>this.markRead(p));u.root.hidden=o!==this.selected,Q("timelines").append(u.root);let h=new Tu(this.group,o,this.people,()=>this.drawMembers()),d=i?.button??this.addButton(o);this.streams.
set(o,{timeline:u,roster:h,button:d,state:e}),o===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(te(e))return this.channels.buttonOf(e);let t=new hi(e===this.group.id?"wide":"cir\
cle",()=>this.select(e));return Q("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.name??e.settings.name}membersOf(e){return this.streams.get(te(e)?this.group.
id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),te(e)?this.channels.draw():(t.button.
root.remove(),this.notices.show(e,"You are no longer in ",de(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let r=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;
e.state=t,s&&this.drawActions(),r&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.follow(t),(t.head.stream===this.group.id||e===this.membersOf(this.
selected))&&e.roster.follow(t)}add({stream:e,state:t,end:r,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.
noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,r),document.
hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected);t&&(document.
title=`${e?"\u25CF ":""}${Pn(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:r})=>this.selected.startsWith(r))?.next??
0n;te(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(
e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${ze(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.
setOpen(e),te(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&$r(),this.composer.show(e);for(let[t,{timeline:r}]of this.streams)r.root.hidden=t!==e;this.showUnread(),this.
loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);Q("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.
people.draw(),this.drawActions()}drawActions(){let e=t=>{let r=this.streams.get(t);return r&&{id:t,settings:r.state.settings,role:this.membersOf(t)?.roster.roleOf(this.context.me)??r.timeline.member.role,
channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:r}=t,o=e===this.selected&&this.lastRead?.stream===e&&t.
timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),r.settings],c=this.channels.rows.get(e)?.is_archived?
"Archived channel":"Channel",l=e===this.group.id?"Group":te(e)?c:"Circle";this.drawTitle(),Q("title").replaceChildren(de(i)),Q("topic").replaceChildren(...a?[de(a)]:[]),Q("subtitle").replaceChildren(`${l}\
 of ${ze((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",de(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new U("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function Ub(n){return Object.assign(P("input",""),{type:"checkbox",checked:n})}var hA={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},Pu=class{constructor(e){this.account=e;Q("restore").addEventListener("click",()=>this.restore()),addEventListener("stora\
ge",({key:t})=>t===ks&&this.remind()),this.remind(),this.news&&fi({news:void 0})}account;news=gn().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=gn();Q("key-new\
s").replaceChildren(...this.told()),Q("reminder").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[bs(hA[this.
news]," ",Ue("link",e,"OK"))]:[]}warning({groups:e,isInDoubt:t}){let r=e.flatMap(({name:o})=>["Your earlier key may still work in ",de(o),". "]);return bs(...r,t?"Your home could not show that it list\
s all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Ue("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[Dt().certificate!==
null,yu()!==void 0],r=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Ue("link",()=>this.open(),e?
"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[bs(r," ",s)]}open(){let e=yu();e?this.showWords(e):Dt().certificate?this.replace():this.add()}add(){Ct("Add a recovery phrase",["T\
welve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){
let t=P("ol","",...e.split(" ").map(s=>P("li","",s)));t.translate=!1;let r=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Ct("Your recovery phrase",[r,t],"I have \
written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ue("link",()=>this.open(),"Show the words again")];this.show("Check your c\
opy",t,"Check",async r=>{await this.account.confirmSaved(r)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ue("l\
ink",()=>this.restore(),"Replaced it on another device? Restore this one"),[{unfinished:r,gone:s=[]},o]=[gn(),Ub(!1)],i=r?.isInDoubt?[At("This page lists all my groups",o)]:[],a=[...r?.groups??[],...s].
map(f=>({...f,box:Ub(s.includes(f))})),c=a.map(({name:f,box:u})=>P("label","",P("span","",de(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your k\
ey",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase bri\
ngs back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,r,s){let o={rows:3,required:!0,spellcheck:!1,
autocomplete:"off",autocapitalize:"off"},i=Object.assign(P("textarea",""),o);Ct(e,[...t,At("Recovery phrase",i)],r,()=>s(i.value).finally(()=>this.remind()))}};function pm(){let n=Object.assign(P("textarea",""),{value:Dt().public,readOnly:!0,rows:3});return n.addEventListener("focus",()=>n.select()),At("Your public key, which is no secret",n)}function mm(n,e,t){
let[r,s]=[Dt().public,ui()||"You"],o=P("strong","",de(s));o.dataset.key=r;let i=P("small","",jr(r)," on ",de(n.name));Q("me").replaceChildren(au(r,s),P("span","",o,i)),Q("me").hidden=!1,Q("me").onclick=
()=>{if(!t)return e.open();let a=vs(Object.assign(P("input",""),{value:o.textContent})),c=[At("Your name in this group",a),pm(),Ue("link",()=>e.open(),"Your key")];Ct("Your account",c,"Save",async()=>{
a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Da(a.value.trim()),o.replaceChildren(de(a.value.trim()))})}}var Db=(n,e)=>n.replace(/\/+$/,"")===e.replace(/\/+$/,""),gm=class extends xs{constructor(t){super();this.web=t}web;addresses(t){return super.addresses(t).filter(r=>Db(r,this.web))}},Nu=class{constructor(e,t){
this.account=e;this.hasAccount=t}account;hasAccount;asking=new AbortController;async show(e){this.stop();let[{signal:t},r,{web:s}]=[this.asking,Q("preview"),this.account.home];if(r.replaceChildren(),!e)
return;let o=zo({...e,web:e.web??s});if(this.hasAccount)return void await this.ask(this.account.client(),o,t);let i=l=>new ys({key:e.pass?Dt():new et,transport:l});if(Db(e.web??s,s)&&await this.ask(i(
new gm(s)),o,t)||!e.web)return;let c=async()=>{r.replaceChildren(P("small","","Asking\u2026"));let l=await this.ask(i(new xs),o,t);t.aborted||r.querySelector("h2")||r.replaceChildren(P("small","",l?"T\
his link shows nothing.":"Its server cannot be reached."))};r.append(Ue("",c,"Look at the group first"),P("small",""," Its server will see your network address."))}stop(){this.asking.abort(),this.asking=
new AbortController}async ask(e,t,r){try{let{name:s,topic:o,members:i}=await e.preview(t,r);return r.aborted||Q("preview").replaceChildren(P("h2","",de(s)),o&&P("p","",de(o)),P("small","",ze(i,"member"))),
!0}catch(s){return!r.aborted&&s instanceof U&&s.refusal!=="NoPreview"&&De(s),r.aborted||s instanceof U}}};var Fb={mode:"Messages",screen:dm,newestFirst:!0},dr=new uu;async function dA(){let n=await fetch("v1/server").catch(()=>null);if(n?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=n?.ok&&await n.json().catch(()=>null);if(!e)throw new se([]);return{...e,web:e.web??new URL(".",location.href).href}}async function qb(n,e,t,r){let s=n.client(ui()),
o=await hr.open(s,t,r),{group:i}=o;i.clearCursors(),dr.set("invite","passed",jr(t),r?" from your invite":" from your last visit");let a=async()=>(dr.set("chain","running","Asking your home"),await n.registerUnlessSilent(
s).catch(async l=>{if(!cm(l)||!await mA(n,s))throw l}),dr.set("snapshot","running",r?"Joining":"Resuming"),(r?i.join(r,Fb):i.resume(Fb)).finally(()=>i.chain&&dr.showChain(i.chain,i)));try{let c=await Ut(
a,l=>De(l instanceof Jt?l:"this group cannot be reached. The page keeps trying",...pA(i)));$r(),vb(),o.name=c.snapshot.streams[0]?.state.settings.name,ui()||Da(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),n.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),Q("welcome").hidden=!0,mm(n.home,e,i),await new Bu(o,s,n,dr).follow(c)}catch(c){if(n.isReplacing)return;if(c instanceof
Ge&&await o.save(),r||!(c instanceof U&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new U("Banned");let[l,f]=[new di(i,()=>o.save()),Au(i.chain)];throw l.hasJoin&&f?new Hu(l,f):(await o.
setEnd("out"),c)}}var Hu=class extends U{constructor(t,r){super("NoAccess");this.lost=t;this.copied=r}lost;copied;show(){this.lost.draw(),De("you are not a member here",` ${Mu(this.copied)}`),Q("group\
s").before(this.lost.root)}};function pA({outbox:n}){let e=n.items().flatMap(({status:t,content:r})=>t==="Waiting"&&r?[r]:[]);return e.length>0?[" Waiting to be sent: ",...lm(e)]:[]}function mA(n,e){let t=Object.
assign(P("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),r=P("div","",de(n.home.name)," takes new users only with a token from its operator.");return Ct("You need a to\
ken",[r,At("Registration token",t)],"Register",()=>n.register(e,t.value.trim()))}function Kb(n){dr.failRunning(),Q("hall").hidden||dr.set("tail","failed","Stopped"),De(n)}function jb(n,e,t){let r=Q("i\
nvite"),s=vs(Q("name")),o=Q("join-button");Q("welcome").hidden=!1,Q("public-key").append(pm()),s.value=ui();let i=qr().filter(({end:f})=>!f);new pi(n.client(),n.home.web,Q("groups")).start();let a=new Nu(
n,qr().length>0);i.length>0&&(Q("greeting").textContent="Welcome back"),Q("join").addEventListener("submit",async f=>{f.preventDefault(),$r(),a.stop(),o.disabled=!0;try{let u=Fn(r.value);Da(s.value.trim()),
await qb(n,e,u.group,u)}catch(u){Q("invite-field").hidden=!1,Kb(u)}o.disabled=!1});let c=()=>{let f=gA(r.value);s.disabled=i.some(({id:h})=>h===f?.group),Q("name-field").hidden=s.disabled;let u=f&&(f.
pass?.proofs[0]?.stream??f.invites[0]?.[0])===f.group;a.show(u&&!s.disabled?f:null)};if(r.addEventListener("input",c),!t)return;if(/^[0-9a-f]{64}$/.test(t))throw new Error("this browser does not know \
that group. Restore from your phrase, or join by an invite");dr.set("invite","running");let l=Fn(t);dr.set("invite","passed",jr(l.group)," from your invite"),r.value=t,c(),Q("invite-field").hidden=!0,
Q("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function gA(n){try{return Fn(n)}catch{return null}}function wA(){return location.hash.slice(
1).replace(/%([0-9a-f]{2})/gi,(n,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function yA(){if(top!==self)throw new Error("this page does not run inside another");addEventListener("hashchange",
()=>location.reload()),addEventListener("unhandledrejection",({reason:r})=>De(r)),sb(),await mb(),await kb(),Eb();let n=new wu(await Ut(dA,()=>De("this site cannot be reached. The page keeps trying")));
$r();let[e,t]=[new Pu(n),wA()];if(mm(n.home,e),!Ss(t))return jb(n,e,t);try{await qb(n,e,t,null)}catch(r){if(!(r instanceof U&&Q("hall").hidden))throw r;dr.set("snapshot","waiting","Refused"),r instanceof
Hu?r.show():De(r),jb(n,e,"")}}yA().catch(Kb);
/*! Bundled license information:

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
