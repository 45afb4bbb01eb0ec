var De=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}},ft=class extends Error{isCertain;name="Outdated";constructor(e=!0){super(
"the server has sent what only a later release can read; upgrade this program, or reload this page"),this.isCertain=e}};function x(n,e){if(!n)throw new De(e)}var bu="6368616e6e656c";function ro(n){return n.endsWith(`${bu}00`)?"SinceJoin":n.endsWith(`${bu}01`)?"Full":null}function ne(n){return ro(n)!==null}function qp(n,e){return`${n.slice(0,48)}${bu}${e===
"Full"?"01":"00"}`}function Kp(n){if(n.kind==="Expire")return n.retention_s>0;if(n.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Missing","Upgrade","Later"].includes(n.kind);let e=n.value;
return e.kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function Ia(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var _a=n=>n?`"${n}" `:"";function fr(n,e=""){if(typeof n!="number")throw new TypeError(_a(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(_a(e)+"expected integer >= 0, got "+n);return n}function Wp(n,e=""){if(typeof n!="boolean")throw new TypeError(_a(e)+"expected boolean, got type="+typeof n);return n}function gn(n,e,t=""){if(Ia(n)&&(e===void 0||n.length===e))return n;e!==void 0&&fr(
e,"length");let r=Ia(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=_a(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function ku(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function Gp(n,e){gn(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function Ba(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}function Su(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}var Vp=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Yv=Array.from({length:256},(n,e)=>e.toString(16).padStart(2,"0"));function Ve(n){if(gn(n),Vp)return n.toHex();
let e=[],t="";for(let r of n)e.push(Yv[r]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function $p(n){return n>=48&&n<=57?n-48:n>=65&&n<=70?n-55:n>=97&&n<=102?n-87:void 0}function Ce(n){
if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);if(Vp)try{return Uint8Array.fromHex(n)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=n.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let r=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=$p(n.charCodeAt(o)),a=$p(n.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=n[o]+n[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}r[s]=i*16+a}return r}function Rt(...n){let e=0;for(let r=0;r<n.length;r++){let s=n[r];gn(s),e+=s.length}let t=new Uint8Array(e);for(let r=0,s=0;r<n.length;r++){let o=n[r];t.set(o,s),s+=o.length}return t}function Eu(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function Jv(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Ou(n,e){return Jv((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}function so(n=32){fr(n,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(n>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${n}`);return e.getRandomValues(new Uint8Array(n))}var Au=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var Mu=Array.from("0123456789abcdef",n=>n.charCodeAt(0)),zp=Int8Array.from({length:128},(n,e)=>Mu.indexOf(e)),Zv=54e4,wn=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=Zv+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let r=this.skip(e);r<this.offset;r++){let s=this.bytes[r];t.push(Mu[s>>4],Mu[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let r=this.skip(e),s=this.offset-1;s>=r;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let r=0;r<5;r++){let s=this.number(1);if(t+=(s&127)*128**r,s<128)return x((s>0||r===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new De("Malformed")}},ri=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:r}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(zp[e.
charCodeAt(o)]??-1)<<4|(zp[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");r[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:Vn(e);if(this.length((t??e).
length),t)this.put(t);else for(let r=0;r<e.length;r++)this.number(1,e.charCodeAt(r))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let r=this.
grow(e),s=t;r<this.size;r++,s>>>=8)this.buffer[r]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function re(n,e){let t=new ri;return n.write(t,e),t.finish()}function Le(n,e){let t=new wn(e),r=n.read(t);return x(t.left===0,"Malformed"),r}function Xp(n,e){let t=new wn(e),r=n.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:r,additions:s}}function Yp(n){return{read:e=>e.
number(n),write:(e,t)=>e.number(n,t)}}var pt=Yp(1),R=Yp(4),F={read:n=>BigInt(n.number(4))+(BigInt(n.number(4))<<32n),write(n,e){n.number(4,Number(e&0xffffffffn)),n.number(4,Number(e>>32n))}};function Tt(...n){
return{read(e){let t=n[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let r=n.indexOf(t);if(r<0)throw new RangeError(`${String(t)} is not one of ${n.join(", ")}`);e.number(1,r)}}}var ve=Tt(
!1,!0),ct={read:n=>new Uint8Array(n.take(n.length())),write(n,e){n.length(e.length),n.put(e)}},Qv=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),eb=new TextEncoder;function Vn(n){return eb.encode(n)}
var pe={read(n){try{return Qv.decode(n.take(n.length()))}catch{throw new De("Malformed")}},write:(n,e)=>n.text(e)};function Fr(n){return{read:e=>e.hex(n),write(e,t){if(t.length!==2*n)throw new RangeError(
`expected ${2*n} hexadecimal digits`);e.hex(t)}}}function _(n){return{read:e=>ve.read(e)?n.read(e):null,write(e,t){ve.write(e,t!==null),t!==null&&n.write(e,t)}}}function M(n,e){return{read(t){let r=[];
for(let s=t.count(e);s>0;s--)r.push(n.read(t));return r},write(t,r){t.length(r.length);for(let s of r)n.write(t,s)}}}function ie(n,e){return{read:t=>[n.read(t),e.read(t)],write(t,r){n.write(t,r[0]),e.
write(t,r[1])}}}function Jp(n,e){let t=M(ie(pe,n),e),r=([s])=>Ve(re(pe,s));return{read(s){let o=t.read(s),i=o.map(r);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>r(i)<r(a)?-1:1))}}function E(n){let e=Object.entries(n).map(([t,r])=>({name:t,field:r}));return{read(t){let r={};for(let{name:s,field:o}of e)r[s]=o.read(t);return r},write(t,r){for(let{
name:s,field:o}of e)o.write(t,r[s])}}}function ps(n,e){return{read:t=>Object.assign(n.read(t),e.read(t)),write(t,r){n.write(t,r),e.write(t,r)}}}function Nn(n,e){let[t,r]=[Tt(0,1,2),_(n)];return{read(s){
let o=t.read(s);return o===2?[r.read(s),e.read(s)]:[o===1?n.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),r.write(s,o),i!==void 0&&e.write(s,i)}}}function yn(n,e,t){return{read:r=>e(n.
read(r)),write:(r,s)=>n.write(r,t(s))}}var si={value:Tt()};function he(n){let e=Object.entries(n).map(([r,s])=>({kind:r,body:E(s)})),t=Tt(...e);return{read(r){let{kind:s,body:o}=t.read(r);return{kind:s,
...o.read(r)}},write(r,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(r,o),o.body.write(r,s)}}}var[Zp,tb]=[16,1024],tn=E({tag:pt,value:ct});function zn({tag:n}){return n>=128}function Ru(n,e){return{read(t){let r=n.read(t);return x(e(r),"Malformed"),r},write:n.write}}function oi(n){return Ru(tn,
({value:e})=>e.length<=n)}function Tu(n){return n.length<=Zp&&n.reduce((e,{value:t})=>e+t.length,0)<=tb}var ur=Ru(M(tn,Zp),n=>Tu(n)&&n.every(({tag:e,value:t},r)=>t.length>0&&e>(n[r-1]?.tag??-1))),oo=Ru(
ur,n=>n.length>0);function io(n,e,t){let r=E({...n,[e]:Nn(t,oo)});return{read(s){let o=r.read(s),[i,a]=o[e];return o[e]=i,a?{...o,extensions:a}:o},write:(s,o)=>r.write(s,{...o,[e]:[o[e],o.extensions?.
length?o.extensions:void 0]})}}var vt=F,Ot=F;var lo=4,Xn=1,Qp=2,lt=3,ms=4,jr=1,ai=6,b=Fr(32),B=Fr(32),Ee=Fr(64),et=Fr(16),le="00".repeat(32);function ae(n){return E({value:n,signature:Ee})}var Cu=Tt("Member","Moderator","Owner"),gs=Tt("SinceJoin",
"Full"),Pa=E({name:pe,home:_(B)}),ci=he({Salt:{value:et},Hash:{value:b}}),co=E({position:vt,cover:ci}),Na=Fr(16),nb=he({Homeless:{},Home:{home:B},Demoted:{home:_(B),demoted:vt},Named:{home:_(B),demoted:_(
vt),naming:co},Keyed:{home:_(B),demoted:_(vt),naming:_(co),recovery:Na,number:R},Extended:{home:_(B),demoted:_(vt),naming:_(co),keys:_(E({recovery:Na,number:R})),extensions:oo}}),Yn=yn(E({role:Cu,joined:vt,
joined_at:R,floor:vt,name:pe,end:nb}),({role:n,joined:e,joined_at:t,floor:r,name:s,end:o})=>{let i={name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],
l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0},f={role:n,joined:e,joined_at:t,floor:r,profile:i,demoted:a,naming:c,keys:l};return o.kind==="Extended"?{...f,keys:o.keys??
l,extensions:o.extensions}:f},({role:n,joined:e,joined_at:t,floor:r,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l},extensions:f})=>{let u=h=>({role:n,joined:e,joined_at:t,floor:r,
name:s,end:h});return f?.length?u({kind:"Extended",home:o,demoted:i,naming:a,keys:c?{recovery:c,number:l}:null,extensions:f}):u(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"\
Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Homeless"}:{kind:"Home",home:o})}),nm=E({expires:R,uses:_(R)}),em=E({is_paused:ve,per_minute:_(R)}),tm={Link:{},
Offer:{},Gated:{gate:em},Lasting:{gate:em}},rb=E({maker:B,position:vt,use:he({...tm,Extended:{extensions:oo,use:he(tm)}})}),Ha=yn(E({expires:R,end:Nn(R,rb)}),({expires:n,end:[e,t]})=>{let r=t?.use.kind===
"Extended"?t.use.use:t?.use,s=t?.use.kind==="Extended"?{extensions:t.use.extensions}:{};return{expires:n,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:r?.kind==="Offer"}:null,gate:{...r&&
"gate"in r?r.gate:{is_paused:!1,per_minute:null},is_lasting:r?.kind==="Lasting"},...s}},({expires:n,uses:e,origin:t,gate:r,extensions:s})=>{let o={kind:t?.is_offer?"Offer":"Link"},a=r.is_lasting||r.is_paused||
r.per_minute!==null?{kind:r.is_lasting?"Lasting":"Gated",gate:r}:o,c=s?.length?{kind:"Extended",extensions:s,use:a}:a;return{expires:n,end:[e,t?{...t,use:c}:void 0]}}),Lu=E({user:B,time:R}),sb=E({read_only:ve,
slow_s:R,no_circles:ve,guarded:ve,heir:_(B),closed:ve}),Iu={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1,locked:!1,previewed:!1},ob=E({locked:ve,previewed:ve,extensions:ur}),ib=E(
{losses:M(Ot,1024),name:Nn(co,ob),topic:_(co),rules:sb}),Ua=yn(E({name:pe,topic:pe,full_since:_(vt),retention_s:_(R),keys_open:ve,keys:Jp(ct,128),end:Nn(F,Nn(Lu,ib))}),({end:[n,e],...t})=>{let r=e?.[1],
s=r?.name[1];return{...t,seal:n,format:s?ms:r?lt:e?Qp:Xn,closed:e?.[0]??null,losses:r?.losses??[],namings:[r?.name[0]??null,r?.topic??null],rules:r?{...r.rules,locked:s?.locked??!1,previewed:s?.previewed??
!1}:Iu,extensions:s?.extensions??[]}},({seal:n,format:e,closed:t,losses:r,namings:[s,o],rules:i,extensions:a,...c})=>{let l=e>lt?{locked:i.locked,previewed:i.previewed,extensions:a}:void 0,f=e>Qp?{losses:r,
name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[n,e>Xn?[t,f]:void 0]}}),Da=E({name:pe,naming:_(co),created:vt,is_archived:ve,extensions:ur}),ii=E({settings:b,roster:b,members:F,bans:b,invites:b}),
ao=1n<<56n,fo={read(n){let e=ii.read(n),t=e.members/ao;x(t<32n,"Malformed");let r=(o,i,a)=>{let c=t&o?i.read(n):a;return x(!(t&o)||c!==a,"Malformed"),c},s={channels:r(1n,b,le),citation:r(2n,F,0n),extensions:r(
4n,b,le),timeouts:r(8n,b,le),preview:r(16n,b,le)};return{...e,members:e.members%ao,...s}},write(n,e){let{channels:t,citation:r,extensions:s,timeouts:o,preview:i}=e,a=(l,f)=>f===le?0n:l,c=a(1n,t)|(r===
0n?0n:2n)|a(4n,s)|a(8n,o)|a(16n,i);ii.write(n,{...e,members:e.members%ao+c*ao}),c&1n&&b.write(n,t),c&2n&&F.write(n,r),c&4n&&b.write(n,s),c&8n&&b.write(n,o),c&16n&&b.write(n,i)}},uo=he({Settings:{value:b},
Roster:{root:b,members:F},Bans:{value:b},Invites:{value:b},Channels:{value:b},Citation:{value:F},Extensions:{value:b},Timeouts:{value:b},Preview:{value:b}});function ws(n){return he({Empty:{},Leaf:{key:B,
value:n},Branch:{},Pruned:{value:b}})}var ho=E({version:pt,owner:B,server:B,salt:et}),po=E({version:pt,group:b,previous:b,tenure:R,server:B}),Fa=E({order:ae(po),key:B}),mo=E({version:pt,group:b,previous:b,owner:B}),ab=E({shared:R,records:ct,
owner:B,owner_key:B,has_standing_order:ve}),cb=E({shared:R,records:ct}),lb=E({left:M(b),carried:M(cb),owner:B,owner_keys:M(B),keeps_standing_order:ve}),li=yn(E({version:pt,group:b,after:b,server:B,rest:Nn(
ab,lb)}),({rest:[n,e],...t})=>({...t,overrules:n,settles:e??null}),({overrules:n,settles:e,...t})=>({...t,rest:[n,e??void 0]})),_u=E({version:pt,group:b,previous:b,tenure:R,server:B,key:B,number:R,copied:R,
order:_(ae(li)),entrustment:_(Ee)}),fb=he({StandingOrder:{value:ve},Standby:{value:_(B)},OwnerKey:{value:B},Later:{value:oi(64)}}),hr=E({version:pt,group:b,previous:b,change:fb}),bt=he({Genesis:{charter:ae(
ho),key:B,signature:Ee},Handoff:{succession:ae(Fa),release:Ee},Owner:{change:ae(mo),witness:Ee},Loss:{value:_u,signature:Ee},Amendment:{amendment:ae(hr),consent:_(Ee),witness:Ee},Later:{value:tn}}),Ae=E(
{server:B,addresses:M(pe,8)}),ja=io({hint:Ae,serial:F,name:pe,web:_(pe)},"web",pe),rm=he({Card:{value:ae(ja)},Hint:{value:Ae}}),Vt=E({skipped:R,records:M(bt),card:_(ae(ja))});var xn=E({recovery:B,appointment:Ee,number:R,key:B,signature:Ee}),im=he({First:{},Appointing:{value:Na},Certified:{value:xn}}),Bu=he({First:{value:b},Group:{id:b,hints:M(Ae)},Handle:{value:pe},Home:{value:Ae}}),
qa=E({number:_(R),bytes:ct}),Ka=E({version:F,bytes:ct}),am=he({Unlisted:{},Restored:{value:R},Unknown:{},Unfollowed:{}}),Nu=E({serial:F,home:_(Ae),signature:Ee}),fi=E({base:B,recovery:B,namer:B}),Pu=E(
{binding:fi,home:_(Ae),signature:Ee}),[sm,om]=[_(Ka),_(am)],$a=yn(E({user:B,certificate:xn,notes:M(qa),unused:M(b),end:he({Absent:{},Present:{markers:Ka},Extended:{markers:sm,gap:om,unused:_(Ee)},Resident:{
markers:sm,gap:om,residence:Nu}})}),({user:n,certificate:e,notes:t,end:r})=>({user:n,certificate:e,notes:t,markers:"markers"in r?r.markers:null,gap:"gap"in r?r.gap:{kind:"Unlisted"},residence:"residen\
ce"in r?r.residence:null}),({markers:n,gap:e,residence:t,...r})=>({...r,unused:[],end:t?{kind:"Resident",markers:n,gap:e,residence:t}:{kind:"Extended",markers:n,gap:e,unused:null}})),Wa=E({home:B,vault:$a}),
Ga=E({home:B,over:b,vault:$a}),cm=E({notes:M(qa),gap:_(am)}),Va=E({home:B,recovery:B}),za=E({user:B,home:B,handle:pe,place:F});var ub=he({ReadOnly:{value:ve},SlowS:{value:R},NoCircles:{value:ve},Guarded:{value:ve},Heir:{value:_(B)},Closed:{value:ve},Locked:{value:ve},Previewed:{value:ve}}),hb=he({Name:{value:pe},Topic:{value:pe},
History:{value:gs},RetentionS:{value:_(R)},KeysOpen:{value:ve},Key:{name:pe,value:_(ct)},Rule:{value:ub},Later:{value:tn}}),db=he({Create:{name:pe,history:gs},Rename:{channel:b,name:pe},Archive:{channel:b,
is_archived:ve}}),Pn=he({Message:{content_type:pe,body:ct},Create:{name:pe,history:gs,profile:Pa},Join:{invite:B,proof:Ee,profile:Pa},Add:{user:B},Leave:{},Kick:{user:B},Ban:{user:B},Unban:{user:B},SetRole:{
user:B,role:Cu},SetProfile:{value:Pa},Set:{value:hb},Invite:{key:B,terms:nm},Revoke:{key:B},Retract:{position:Ot,salt_hash:b},Purge:{ranges:M(E({start:Ot,end:Ot}))},PassOwnership:{user:B,record:_(ae(mo))},
Removal:{user:B},Expire:{before:Ot,retention_s:R},Seal:{position:vt,previous:b,server:B},HandoffAborted:{server:B},Upgrade:{},Offer:{user:B},Accept:{},Decline:{},Close:{value:Lu},Home:{home:B,contacts:M(
rm,4)},SetName:{value:pe},SetHome:{value:_(B)},Loss:{tenure:R,first_lost:Ot,owner:_(E({user:B,is_admitted:ve}))},Certify:{user:B,certificate:xn},PauseInvite:{key:B,is_paused:ve},RateInvite:{key:B,per_minute:_(
R)},Standby:{value:_(Ae)},Missing:{ranges:M(E({start:Ot,end:Ot}))},CertifyAtHome:{user:B,certificate:xn},Channel:{value:db},BeginChannel:{value:gs},Rehome:{user:B,recovery:B,residence:Nu},Later:{value:tn},
Timeout:{user:B,for_s:R},KeepInvite:{key:B,is_lasting:ve}}),lm=yn(E({end:he({Absent:{},Present:{turn:R},Extended:{turn:_(R),extensions:oo},Pass:{turn:_(R),pass:R,extensions:ur}}),covers:M(_(ci),2),signer:im}),
({end:n,covers:e,signer:t})=>{let r="extensions"in n&&n.extensions.length>0?{extensions:n.extensions}:{};return{turn:"turn"in n?n.turn:null,covers:e,signer:t,pass:"pass"in n?n.pass:null,...r}},({turn:n,
covers:e,signer:t,pass:r,extensions:s=[]})=>r!==null?{end:{kind:"Pass",turn:n,pass:r,extensions:s},covers:e,signer:t}:s.length>0?{end:{kind:"Extended",turn:n,extensions:s},covers:e,signer:t}:{end:n===
null?{kind:"Absent"}:{kind:"Present",turn:n},covers:e,signer:t}),ui={turn:null,covers:[],signer:{kind:"First"},pass:null},fm=E({version:pt,author:B,salt:et,deadline:R,content:Pn}),Hu={read(n){let e=fm.
read(n);return Object.assign(e,{annex:e.version<lt?ui:lm.read(n)})},write(n,e){fm.write(n,e),e.version>=lt&&lm.write(n,e.annex)}},ys=ps(Hu,E({signature:Ee})),hm=E({invite:B,proof:Ee,pass:_(R)}),_t=E({
stream:b,entry:ys}),pb=Tt("Message","Purge","State","Seal"),um=he({Full:{time:R,entry:ys,changes:M(uo)},Withheld:{time:R,author:b,entry:b,purge:vt},Stripped:{time:R,entry:ys,changes:M(uo),purge:vt},WithheldChanging:{
time:R,author:b,entry:b,changes:M(uo),purge:vt}}),dm={read(n){let e=um.read(n);return e.kind!=="WithheldChanging"?e:(x(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(n,e){let t=e.kind===
"Withheld"&&e.changes?.length?e.changes:null;um.write(n,e.kind==="Withheld"&&t?{...e,kind:"WithheldChanging",changes:t}:e)}},Jn=E({stream:b,position:vt,previous:b,tree:b,tenure:R,time:R,class:pb,messages:F,
state:b,author:b,entry:b}),qr=E({stream:b,position:vt,id:b}),pm=E({position:vt,previous:b,peaks:M(b),roots:fo,messages:F,tenure:R,time:R});var mb=n=>n/2**32|0,gb=n=>n>>>0;function mm(n,e,t,r){let s=mb(t),o=gb(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var hi=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){fr(e,"blockLen"),fr(t,"outputLen"),fr(r,"padOffset"),Wp(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Su(this.buffer)}update(e){ku(this),gn(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=Su(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
ku(this),Gp(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),mm(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Uu(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var Du=Uu(new Uint32Array(8),Math.sqrt,-1516613119);var Fu=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var gm=Uu(new Int32Array(64),Math.cbrt,-366505483),Xa=new Int32Array(new ArrayBuffer(64)),ju=!1;function xm(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var wb=new Int32Array(8);function vm(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+gm[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+gm[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function yb(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),vm(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)xm(i,a,o[a>>>2]);return i}function xb(n,e,t,r){let s=!ju,o=s?Xa:new Int32Array(16),i=s?wb:new Int32Array(8);s&&(ju=!0);try{return yb(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(ju=!1)}}function vb(n,e){let t=n.outputLen;return Eu(n,119,(r,s)=>xb(r,s,e,t))}var Ku=class extends hi{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)Xa[r]=e.getInt32(t,!1);vm(this.S,Xa)}roundClean(){for(let e=0;e<16;e++)Xa[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},$u=class extends Ku{constructor(){super(
32,Du)}};var wm=(()=>{let n=new Uint32Array(160),e=BigInt,t=e(2),r=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/r;while(l<f);n[i++]=Number(f/s),n[i++]=Number(f%s)}return n})(),Ya=new Uint32Array(16),Ja=new Uint32Array(16),bb=new Int32Array(16),qu=!1;function bm(n,e,t){let r=n[0]|0,s=n[1]|
0,o=n[2]|0,i=n[3]|0,a=n[4]|0,c=n[5]|0,l=n[6]|0,f=n[7]|0,u=n[8]|0,h=n[9]|0,d=n[10]|0,p=n[11]|0,m=n[12]|0,g=n[13]|0,w=n[14]|0,y=n[15]|0;for(let S=0;S<80;S++){let L=S&15;if(S>=16){let A=e[L+1&15],P=t[L+1&
15],q=e[L+14&15],$=t[L+14&15],oe=A>>>1^P<<31^A>>>8^P<<24^A>>>7,ue=A<<31^P>>>1^A<<24^P>>>8^A<<25^P>>>7,ce=q>>>19^$<<13^q<<3^$>>>29^q>>>6,Oe=q<<13^$>>>19^q>>>29^$<<3^q<<26^$>>>6,Be=t[L+9&15]+t[L]+(ue>>>
0)+(Oe>>>0);e[L]=e[L+9&15]+e[L]+oe+ce+(Be/2**32|0),t[L]=Be}let I=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,T=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,W=(y>>>0)+wm[2*S+1]+t[L]+((g^h&(p^g))>>>0)+(T>>>0),H=w+wm[2*
S]+e[L]+(m^u&(d^m))+I,G=r>>>28^s<<4^r<<30^s>>>2^r<<25^s>>>7,C=r<<4^s>>>28^r>>>2^s<<30^r>>>7^s<<25,te=r&o^a&(r^o),Q=s&i^c&(s^i);w=m,y=g,m=d,g=p,d=u,p=h;let U=(f>>>0)+W;u=l+H+(U/2**32|0)|0,h=U|0,l=a,f=c,
a=o,c=i,o=r,i=s;let V=W+(C>>>0)+(Q>>>0);r=H+G+te+(V/2**32|0)|0,s=V|0}let k=(n[1]>>>0)+(s>>>0);n[0]+=r+(k/2**32|0),n[1]=k,k=(n[3]>>>0)+(i>>>0),n[2]+=o+(k/2**32|0),n[3]=k,k=(n[5]>>>0)+(c>>>0),n[4]+=a+(k/
2**32|0),n[5]=k,k=(n[7]>>>0)+(f>>>0),n[6]+=l+(k/2**32|0),n[7]=k,k=(n[9]>>>0)+(h>>>0),n[8]+=u+(k/2**32|0),n[9]=k,k=(n[11]>>>0)+(p>>>0),n[10]+=d+(k/2**32|0),n[11]=k,k=(n[13]>>>0)+(g>>>0),n[12]+=m+(k/2**
32|0),n[13]=k,k=(n[15]>>>0)+(y>>>0),n[14]+=w+(k/2**32|0),n[15]=k}function ym(n,e,t){if(t+4<=e)return n[t]<<24|n[t+1]<<16|n[t+2]<<8|n[t+3];let r=0;for(let s=0;s<4&&t+s<=e;s++)r|=(t+s<e?n[t+s]:128)<<24-
8*s;return r}function kb(n,e,t,r,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=ym(n,e,l+f*8),i[f]=ym(n,e,l+f*8+4);l+128===a&&(i[15]=e*8),bm(s,o,i)}let c=new Uint8Array(
r);for(let l=0;l<r;l+=4)xm(c,l,s[l>>>2]);return c}function Sb(n,e,t,r){let s=!qu,o=s?bb:new Int32Array(16),i=s?Ya:new Uint32Array(16),a=s?Ja:new Uint32Array(16);s&&(qu=!0);try{return kb(n,e,t,r,o,i,a)}finally{
Ba(o,i,a),s&&(qu=!1)}}function Eb(n,e){let t=n.outputLen;return Eu(n,239,(r,s)=>Sb(r,s,e,t))}var Wu=class extends hi{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=8)Ya[r]=e.getUint32(t),Ja[r]=e.getUint32(t+4);bm(this.S,Ya,Ja)}roundClean(){Ba(Ya,Ja)}destroy(){
this.destroyed=!0,Ba(this.buffer,this.S)}},Gu=class extends Wu{constructor(){super(64,Fu)}};var Za=vb(Ou(()=>new $u,Au(1)),Du);var go=Eb(Ou(()=>new Gu,Au(3)),Fu);var ec=Tt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked",
"Later","TimedOut","PassInvalid","NoPreview"),km=oi(8),Ob={read(n){let e=ec.read(n);return e==="Later"?{kind:e,value:km.read(n)}:e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"||e===
"TimedOut"?{kind:e,value:R.read(n)}:e},write(n,e){ec.write(n,typeof e=="string"?e:e.kind),typeof e!="string"&&(e.kind==="Later"?km.write(n,e.value):R.write(n,e.value))}};function dr(n){return typeof n==
"string"?n:n.kind==="Later"&&zn(n.value)?"Unsettled":n.kind}function tc(n){return zu(n,"WrongTurn")}function zu(n,e){let t=n?.kind==="Refused"&&n.value;return typeof t=="object"&&t.kind===e?t.value:null}
var Ab=E({circle:b,name:pe,maker:B,expires:R}),Mb=he({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:R},TargetBehind:{value:R}}),Rb=he({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{
value:pt},NoRoom:{},Clocks:{value:Mb}}),Sm=ie(pe,_(ci)),Xu=ie(Sm,Sm),Yu=he({Committed:{value:Jn},Joined:{},Refused:{value:Ob},Handoff:{value:Rb},Pages:{value:b},Offers:{value:M(Ab,256)},Homes:{homes:M(
Ae,3),last:b},Attempt:{value:F},Seal:{value:_(ys)},Among:{index:R,siblings:M(b,11)},Returns:{value:M(ie(b,F),2048)},Own:{value:M(ie(F,b),1024)},Current:{},Overloaded:{},Later:{value:tn},Preview:{value:E(
{header:Jn,texts:Xu,members:F,inner:b,extensions:b})}}),nn=io({group:b,tenure:R,time:R,request:_(b),heads:M(qr,2048),verdicts:M(Yu,258)},"request",b),Vu=E({opening:pm,slots:ct,closing:M(b)}),Ju=E({positions:E(
{start:F,end:F}),subtrees:M(b,106),last:he({Id:{value:b},Header:{value:Jn}}),changes:M(uo,9)}),Tb=E({span:Vu,skips:ct,purges:M(Vu)}),xs=2048,wo=524288,Em=E({header:Jn,peaks:M(b),closing:M(b)}),Cb=E({head:_(
E({header:Jn,peaks:M(b),roots:fo})),settings:Ua,membership:M(ws(Yn),wo),seal:_(Vu),known:_(Em),page:_(Tb),warrants:M(ys),below_floor:_(E({commit:Em,roots:fo}))}),Lb=he({Roster:{value:M(ws(Yn),wo)},Bans:{
value:M(ws(F),wo)},Invites:{value:M(ws(Ha),wo)},Channels:{value:M(ws(Da),wo)},Timeouts:{value:M(ws(R),wo)}}),Ib=he({Slots:{value:ct},Skip:{value:Ju}}),_b=E({what:Tt("Group","DeletedGroup","User","Key"),
reason:pe}),Zu=he({Bytes:{retry_after_s:R},Length:{bytes_max:R},Circles:{most:R},Registrations:{retry_after_s:R}}),Bb=he({Busy:{retry_after_ms:R},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},
NotAllowed:{},BadRequest:{value:pe},Stopped:{},Full:{},Blocked:{value:_b},OverQuota:{value:Zu},BadToken:{},Overtaken:{place:F},OlderCopy:{},HistoryLost:{},Unsupported:{},Later:{value:tn}}),nc=E({server:B,
nonce:et}),Nb=E({tenure:R,time:R,signature:Ee}),Pb=he({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:nc},CutOff:{},Overloaded:{value:Nb},Congested:{},Later:{value:oi(64)}}),rc=E({salt:et,bytes:ct}),
Qa=ae(nn),Om=he({Chain:{value:Vt},Verdicts:{value:Qa},Snapshot:{statement:Qa,streams:M(Cb,xs)},Listing:{statement:Qa,header:Jn,roots:fo,through:b,rows:Lb},Tail:{statement:Qa,steps:M(Ib,16384),warrants:M(
ys)},Renew:{},Done:{},Problem:{value:Bb},Status:{value:Pb},Offers:{},Attested:{value:ae(nc)},Parcel:{value:rc},Vouch:si,Branches:{chain:Vt,rivals:M(Vt,4)},Vault:{value:$a},Lag:{lag_s:_(R),witness:_(B),
is_signed_ahead:ve},Markers:{value:Ka},Later:{value:tn}}),Am=E({header:Jn,peaks:M(b),start:F,before:M(b),ids:M(b,4096),closing:M(b)});var sc=E({user:B,home:B,group:b,known:R,tenure:R,last:_(b),hints:M(Ae),certificate:_(xn)}),oc=E({user:B,home:B,handle:pe,certificate:_(xn),place:F}),Hb=he({Named:{},Rescue:{},Newest:{value:_(Ae)},Kept:{
rival_loss:R},RescueRiskingFork:{},RescueAhead:{}}),ac=E({group:b,tenure:R,record:_(b),nonce:et,entries:M(_t),home:_(Ae),proof:_(Pu),sealed:_(E({from:B,parcel:rc})),extensions:ur}),Ub=he({From:{start:F,
count:R},Before:{end:F,count:R},MessagesFrom:{start:F,end:F,count:R},MessagesBefore:{start:F,end:F,count:R}}),Qu=E({stream:b,known:_(F),window:Ub}),Mm=Tt("Full","Messages","Heads"),Db=Tt("Roster","Ban\
s","Invites","Channels","Timeouts"),Fb=he({Open:{joins:M(_t),wants:M(Qu),tail:_(Mm),home:_(Ae),channels:M(ie(b,Mm)),proof:_(Pu)},Read:{value:Qu},List:{stream:b,map:Db,from:b,rows:R},HandOff:{order:ae(
po),target:Ae,attempt:_(F)},Heads:{},Offers:{after:b},Homes:{},Seal:{stream:b,tenure:R,shown:_(ae(nn))},Own:{stream:b,from:F},Members:{want:Qu,users:M(B)},Check:{held:b,channels:M(b)},Later:{value:tn},
Preview:{value:hm}}),yo=E({group:b,tenure:R,record:_(b),user:B,via:_(B),nonce:et,expires:R,operation:Fb,certificate:_(xn),extensions:ur}),jb=he({Submit:{value:ac},Ask:{ask:ae(yo),secret:et}}),ic=E({server:B,
group:b,chain:Vt}),qb=E({heads:M(qr),homes:M(Ae),statements:M(ae(nn))}),eh=E({server:B,group:b,records:M(bt),attempt:F,terms:_(qb)}),th=E({server:B,group:b,tenure:R,parcel:_(rc),member:_(B)}),Rm=E({certificate:xn,
signature:Ee}),Tm=he({Chain:{group:b,known:R,last:_(b)},Lookup:{value:ae(sc)},Submit:{value:ac},Ask:{value:ae(yo)},Register:{value:ae(oc)},Found:{value:ae(ho)},Witness:{group:b,chain:Vt,statement:_(ae(
nn))},ViaHome:{lookup:ae(sc),request:jb,time_left_ms:R,chain:_(Vt)},Attest:{value:et},Reached:{value:ae(nc)},Endorse:{value:ae(ic)},Mandate:{value:ae(eh)},Deliver:{value:ae(th)},Tell:si,Vouch:si,Compare:{
group:b,chain:_(Vt)},Reopen:{chain:Vt,order:ae(li),cosignature:_(Rm),choice:Hb},Amend:{value:ae(hr)},Deposit:{value:ae(Wa)},Recall:{value:ae(Va)},Unregister:{value:ae(za)},Appoint:{amendment:ae(hr),hint:Ae},
Lag:{word:ae(ic),cosignature:_(Rm),clock:R},RegisterWithToken:{registration:ae(oc),token:pe},Relist:{value:ae(Ga)},DismissRiskingFork:{value:ae(hr)}});var vs=ae(nn),nh=E({salt:et,signatures:M(Ee)}),Kr=he({Fork:{group:b,records:M(bt),first:vs,second:vs},BeyondSeal:{group:b,records:M(bt),statement:vs,seal:_t},Branches:{group:b,records:M(bt),first:bt,second:bt},
OtherPast:{group:b,records:M(bt),first:vs,second:vs,past:Am},Rollback:{group:b,records:M(bt),first:vs,second:vs,ask:yo,precedents:nh}});var cc=1,lc=16,Cm=E({witness:B,time:R,root:b}),Kb=E({witness:B,time:R,record:b,path:M(b,18),signature:Ee}),Lm=E({witnesses:M(B,lc),held:_(ie(R,F))}),Im=E({vouches:M(Kb,lc),chain:_(Vt)});var xo=globalThis.process?.getBuiltinModule?.("node:crypto");var di=new ri;function Z(n,e){return t=>(di.clear(),di.number(1,n),e.write(di,t),xo?.hash?.("sha256",di.finish())??Ve(Za(di.finish())))}var pi=ie(b,b),v={entry:Z(1,ps(E({group:b,stream:b}),Hu)),signedEntry:Z(
2,ie(b,Ee)),salt:Z(3,et),author:Z(4,pi),commit:Z(5,Jn),treeNode:Z(6,pi),treeRoot:Z(7,pi),mapPath:Z(8,B),mapLeaf:n=>Z(9,ie(B,n)),mapBranch:Z(10,pi),settings:Z(11,Ua),state:zb,circle:Z(13,b),admission:Z(
14,E({group:b,stream:b,user:B})),pass:Z(110,E({group:b,stream:b,user:B,until:R})),preview:Z(111,Xu),record:Z(15,bt),charter:Z(16,ho),founding:Z(17,ie(ae(ho),B)),order:Z(18,po),succession:Z(19,Fa),release:Z(
20,ae(Fa)),ownerChange:Z(21,mo),card:Z(22,ja),statement:Xb,flatStatement:Z(23,nn),ask:Z(24,yo),submit:Z(25,ac),parcelKey:Z(31,E({use:pe,shared:b,receiver:B,salt:et})),lookup:Z(26,sc),registration:Z(27,
oc),link:Z(28,ct),witness:Z(30,ae(mo)),nonce:Z(32,et),pages:Z(33,M(_(E({start:F,count:F,withheld:M(ie(F,F)),skipped:M(ie(F,F))})))),endorsement:Z(35,ic),mandate:Z(36,eh),delivery:Z(37,th),head:Z(80,qr),
heads:Z(81,io({group:b,tenure:R,time:R,request:_(b),root:b,verdicts:M(Yu)},"request",b)),text:Z(82,ie(et,pe)),heldHeads:Z(84,M(b)),precedents:Z(85,nh),appointment:Z(90,ie(B,B)),certificate:Z(91,E({user:B,
number:R,key:B})),recoverySeed:Z(92,et),signingSeed:Z(93,ie(et,R)),sealingKey:Z(94,b),deposit:Z(95,Wa),recall:Z(96,Va),relisting:Z(98,Ga),vaultList:Z(99,cm),residence:Z(100,E({user:B,serial:F,home:_(Ae)})),
binding:Z(101,fi),homeProof:Z(102,ie(_(Ae),b)),namerSeed:Z(103,et),boundSeed:Z(93,ie(ie(et,R),ve)),unregistration:Z(97,za),vouch:Z(50,Cm),vouchLeaf:Z(51,b),vouchNode:Z(52,pi),lossOrder:Z(60,li),loss:Z(
61,_u),amendment:Z(62,hr),consent:Z(63,ae(hr)),entrustment:Z(65,po),amendmentWitness:Z(64,ie(ae(hr),_(Ee)))},$b=Z(12,ii),_m=ps(ii,E({channels:b,citation:F})),Wb=Z(12,_m),Gb=Z(12,ps(_m,E({timeouts:b}))),
Bm=E({inner:b,members:F,extensions:b}),Vb=Z(12,Bm),rh=Z(12,ps(Bm,E({preview:b})));function zb(n){let e=n.channels===le&&n.citation===0n,t=(n.timeouts!==le?Gb:e?$b:Wb)(n);return n.preview!==le?rh({...n,
inner:t}):n.extensions===le?t:Vb({...n,inner:t})}function sh(n){let e=[n.map(v.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((r,s,o)=>s%2?[]:[v.treeNode([r,o[s+1]??le])]);return e}function Xb(n){
let{heads:e,verdicts:t}=n,[r,s]=[e[0],t.at(-1)];if(e.length>1)return v.heads({...n,root:sh(e).at(-1)?.[0]??le});if(!r||s?.kind!=="Among")return v.flatStatement(n);let o=(i,a,c)=>v.treeNode(s.index>>>c&
1?[a,i]:[i,a]);return v.heads({...n,root:s.siblings.reduce(o,v.head(r)),verdicts:t.slice(0,-1)})}function uc(n,e,t=()=>{}){if(!Array.isArray(n))throw new TypeError(`"${e}" expected array, got type=${typeof n}`);for(let r=0;r<n.length;r++)t(n[r],`${e}[${r}]`);return n}var mt=(n,e,t)=>gn(n,e,t),vo=fr;function $r(n,e="object"){if(n===null||typeof n!="object"||Array.isArray(n)||ArrayBuffer.isView(n)||Object.prototype.toString.call(n)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof n}`);return n}var Nm=(n,e)=>Object.prototype.hasOwnProperty.call(n,e);function $e(n,e){let t=n;if(Nm(t,e))return n[e];if(e in t){for(let r=Object.
getPrototypeOf(t);r!==null;r=Object.getPrototypeOf(r))if(Nm(r,e)){if(r===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function bs(n,e){if(typeof n!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof n}`);return n}var Hm=Ve,oh=(...n)=>Rt(...n),Um=n=>Ce(n),mi=Ia,gi=n=>so(n),fc=BigInt(0),Pm=BigInt(1),Yb=n=>n?`"${n}" `:
"";function vn(n,e=""){if(typeof n!="boolean")throw new TypeError(Yb(e)+"expected boolean, got type="+typeof n);return n}function Jb(n){if(typeof n=="bigint"){if(!Wr(n))throw new RangeError("positive \
bigint expected, got "+n)}else vo(n);return n}function wi(n,e=""){if(typeof n!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof n)}if(!Number.isSafeInteger(n)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+n)}}function Dm(n){if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);return n===""?fc:BigInt("0x"+n)}function hc(n){return Dm(Ve(n))}function Hn(n){return Dm(Ve(Un(gn(n)).reverse()))}
function ih(n,e){if(fr(e),e===0)throw new Error("zero output length is invalid");n=Jb(n);let t=e*2,r=n.toString(16);if(r.length>t)throw new RangeError("number is too large");return Ce(r.padStart(t,"0"))}
function Gr(n,e){return ih(n,e).reverse()}function Un(n){return Uint8Array.from(mt(n))}function Wr(n){return typeof n=="bigint"&&fc<=n}function ah(n,e,t){return Wr(n)&&Wr(e)&&Wr(t)&&e<=n&&n<t}function ks(n,e,t,r){if(!ah(e,t,r))throw new RangeError("expected valid "+n+": "+t+" <= n < "+r+
", got "+e)}function ch(n){if(n<fc)throw new Error("expected non-negative bigint, got "+n);return n===fc?0:n.toString(2).length}var Fm=n=>(vo(n,"n"),(Pm<<BigInt(n))-Pm);function bn(n,e={},t={},r="object"){$r(n,r),$r(e,"fields"),$r(t,"optFields");function s(i,a,c){let l=r==="object"?`param "${String(i)}"`:`"${r}.${String(i)}"`,f;if(!c&&a==="function")f=n[i];else try{f=
$e(n,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var At=BigInt(0),tt=BigInt(1),Ss=BigInt(2),Km=BigInt(3),lh=BigInt(4),$m=BigInt(5),Zb=BigInt(7),Wm=BigInt(8),Qb=BigInt(9),ek=BigInt(15),Gm=BigInt(16),tk=BigInt("0x10000000000000000");function Ye(n,e){if(e<=
At)throw new Error("mod: expected positive modulus, got "+e);let t=n%e;return t>=At?t:e+t}function nk(n,e,t){if(t<=tt)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<At)throw new Error("invalid exponent, negatives unsupported");if(e===At)return tt;if(e===tt)return n;let r=n%t;if(r<At&&(r+=t),e<tk){let a=tt;for(;e>
At;)e&tt&&(a=a*r%t),r=r*r%t,e>>=tt;return a}let s=[];for(;e>At;)s.push(Number(e&ek)),e>>=lh;let o=new Array(16);o[0]=tt,o[1]=r;for(let a=2;a<16;a++)o[a]=o[a-1]*r%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function kn(n,e,t){if(t<=tt)throw new Error("pow2: expected modulus > 1, got "+t);if(e<At)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let r=n;for(;e-- >At;)r*=r,r%=t;return r}function jm(n,e){if(n===At)throw new Error("invert: expected non-zero number");if(e<=tt)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ye(n,e),r=e,s=At,o=tt;for(;t!==At;){let a=r/t,c=r-t*a,l=s-o*a;r=t,t=c,s=o,o=l}if(r!==tt)throw new Error("invert: does not exist");return Ye(s,e)}function fh(n,e,t){let r=n;if(!r.eql(r.sqr(e),t))throw new Error("Cannot find square root")}function uh(n,e){if((n&tt)===At)throw new Error(e+": expected odd modulus, got "+n)}function Vm(n,e){let t=n,
r=(t.ORDER+tt)/lh,s=t.pow(e,r);return fh(t,s,e),s}function rk(n,e){let t=n,r=(t.ORDER-$m)/Wm,s=t.mul(e,Ss),o=t.pow(s,r),i=t.mul(e,o),a=t.mul(t.mul(i,Ss),o),c=t.mul(i,t.sub(a,t.ONE));return fh(t,c,e),c}
function sk(n){let e=mc(n),t=zm(n),r=t(e,e.neg(e.ONE)),s=t(e,r),o=t(e,e.neg(r)),i=(n+Zb)/Gm;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,r),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return fh(l,w,c),w})}function zm(n){if(n<Km)throw new Error("sqrt is not defined for small field");uh(n,"tonelliShanks");let e=n-
tt,t=0;for(;e%Ss===At;)e/=Ss,t++;let r=Ss,s=mc(n);for(;yi(s,r)===1;)if(r++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Vm;let o=s.pow(r,e),i=(e+tt)/Ss;return function(c,l){
let f=c;if(f.is0(l))return l;if(yi(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=tt<<BigInt(u-m-1),y=f.pow(h,w);u=m,h=f.sqr(y),d=
f.mul(d,h),p=f.mul(p,y)}return p}}function ok(n){return uh(n,"Fp.sqrt"),n%lh===Km?Vm:n%Wm===$m?rk:n%Gm===Qb?sk(n):zm(n)}var Xm=(n,e)=>(Ye(n,e)&tt)===tt,ik=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function bo(n){if($r(n,"field"),typeof n.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof n.
ORDER);wi(n.BYTES,"BYTES"),wi(n.BITS,"BITS");for(let e of ik)bs(n[e],"field."+e);if(n.BYTES<1||n.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(n.ORDER<=tt)throw new Error("invali\
d field: expected ORDER > 1, got "+n.ORDER);return n}function pc(n,e,t=!1){bo(n),uc(e,"nums"),vn(t,"passZero");let r=n,s=new Array(e.length).fill(t?r.ZERO:void 0),o=e.reduce((a,c,l)=>r.is0(c)?a:(s[l]=a,r.mul(a,c)),r.ONE),i=r.inv(o);return e.reduceRight(
(a,c,l)=>r.is0(c)?a:(s[l]=r.mul(a,s[l]),r.mul(a,c)),i),s}function yi(n,e){bo(n);let t=n;uh(t.ORDER,"FpLegendre");let r=(t.ORDER-tt)/Ss,s=t.pow(e,r),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function ak(n,e){if(e!==void 0&&vo(e),n<=At)throw new Error("invalid n length: expected positive n, got "+n);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=ch(n);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let r=e!==void 0?e:t,s=Math.ceil(r/8);return{nBitLength:r,nByteLength:s}}var qm=new WeakMap,
dc=class{ORDER;BITS;BYTES;isLE;ZERO=At;ONE=tt;_lengths;_mod;constructor(e,t={}){if(e<=tt)throw new Error("invalid field: expected ORDER > 1, got "+e);let r;this.isLE=!1,bn(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=$e(t,"BITS"),o=$e(t,"sqrt"),i=$e(t,"isLE"),a=$e(t,"allowedLengths"),c=$e(t,"modFromBytes");typeof s=="number"&&(r=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=ak(e,r);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Ye(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return At<=e&&e<this.ORDER}is0(e){return e===At}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&tt)===tt}neg(e){return Ye(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ye(e*e,this.ORDER)}add(e,t){return Ye(e+t,this.ORDER)}sub(e,t){return Ye(e-t,this.ORDER)}mul(e,t){return Ye(e*t,this.
ORDER)}pow(e,t){return nk(e,t,this.ORDER)}div(e,t){return Ye(e*jm(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return jm(e,this.ORDER)}sqrt(e){
let t=qm.get(this);return t||qm.set(this,t=ok(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Gr(e,this.BYTES):ih(e,this.BYTES)}fromBytes(e,t=!1){mt(e),vn(t,"skipValidation");let{_lengths:r,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(r){if(e.length<1||!r.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Hn(e):hc(e);if(a&&(c=Ye(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return pc(this,e,!0)}cmov(e,t,r){return vn(r,"condition"),r?t:e}};function mc(n,e={}){return Object.freeze(dc.prototype),new dc(n,e)}var ph=BigInt(0),xi=BigInt(1),ck=BigInt(4),hh=16,Ym=128,lk=5,Jm=2**31;function vi(n){let e=n;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof n);bs(e.fromAffine,
"Point.fromAffine"),bs(e.fromBytes,"Point.fromBytes"),bs(e.fromHex,"Point.fromHex"),$r(e.BASE,"Point.BASE"),$r(e.ZERO,"Point.ZERO"),bo(e.Fp),bo(e.Fn)}function Qm(n,e){vi(n),eg(e,n);let t=pc(n.Fp,e.map(
r=>r.Z));return e.map((r,s)=>n.fromAffine(r.toAffine(t[s])))}function fk(n,e,t=1){if(vo(n,"windowSize"),n<t||n>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+n)}function uk(n,e){
let t=n*(4*e+128);if(t>Jm)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Jm/2**20+" MiB")}function hk(n,e){if(n!==void 0){bs(n,"randomBytes");try{let t=n(
e);if(!mi(t)||t.length!==e)return}catch{return}return n}}function eg(n,e){uc(n,"points"),n.forEach((t,r)=>{if(!(t instanceof e))throw new Error("invalid point at index "+r)})}function dk(n,e,t){if(!Array.
isArray(n))throw new Error("array of scalars expected");n.forEach((r,s)=>{if(!(t===void 0?e.isValid(r):Wr(r)&&r<t))throw new Error("invalid scalar at index "+s)})}var tg=new WeakMap;function dh(n){return tg.
get(n)||1}function pk(n,e){let t=n.double(),r=[n];for(let s=1;s<e;s++)r.push(r[s-1].add(t));return r}function mk(n,e){let t=2**e,r=t/2,s=BigInt(t-1),o=[];for(;n>ph;){let i=0;n&xi&&(i=Number(n&s),i>=r&&
(i-=t),n-=BigInt(i)),o.push(i),n>>=xi}return o}function gk(n,e,t){let r=2**e,s=r/2,o=BigInt(r-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(n&o);n>>=i,l>s&&(l-=r,n+=xi),a.push(l)}if(n!==ph)throw new Error(
"invalid wnaf");return a}function wk(n,e,t){let r=0;for(let o of t)r=Math.max(r,o.length);let s=n;for(let o=r-1;o>=0;o--){o!==r-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var gc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){vi(e),this.randomBytes=hk(t,hh),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,r){let s=Math.ceil(r/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:r,windows:s,comp:i}}wnafCachedCT(e,t){let{W:r,windows:s,comp:o}=e,i=2**(r-1),a=gk(t,r,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,r,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
r);return i||(i=this.buildWnafTable(t,e,r),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!ah(t,xi,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,r,s){let o=dh(e);return o===
1?this.fixedWindowCT(e,t,r):this.wnafCachedCT(this.getWnafPrecomputes(o,e,r,s),t)}mulCT(e,t,r){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,r)}mulCTBlinded(e,t,r){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Ym,o=this.randomBytes(hh);if(!mi(o)||o.length!==hh)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+hc(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,r)}fixedWindowCT(e,t,r){let s=lk,o=1<<s,i=Fm(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(r/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===xi?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,r,s){return this.shouldBlind(e,r)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,r){if(this.assertPoint(e),!Wr(t))throw new Error("invalid scalar");
let s=dh(e);if(s===1||t>=this.Point.Fn.ORDER)return yk(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,r);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),fk(t,
this.bits);let r=Math.ceil((this.bits+Ym)/t)+1;uk(r*2**(t-1),this.Point.Fp.BYTES),tg.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return dh(e)!==1}};function yk(n,e,t,r=!1){if(vi(n),eg(e,n),
vn(r,"allowOversized"),dk(t,n.Fn,r?n.Fn.ORDER**ck:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>pk(i,4)),o=t.map(i=>mk(i,4));return wk(
n.ZERO,s,o)}function Zm(n,e,t){if(e){if(e.ORDER!==n)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return bo(e),e}else return mc(n,{isLE:t})}function ng(n,e,t={},r){if(n!=="weierstrass"&&n!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(r===void 0&&(r=n==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${n} CURVE object`);bn(t);let s=n==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=$e(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(Wr(l)&&l!==ph))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Zm(o.p,$e(t,"Fp"),r),a=Zm(o.n,$e(t,"Fn"),r);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function wc(n,e){return function(r){let s=n(r);return{secretKey:s,publicKey:e(s)}}}var yc=BigInt(0),bi=BigInt(1),xc=BigInt(2),xk=BigInt(4),rg=BigInt(8);function vk(n,e,t,r){let s=n.sqr(t),o=n.sqr(r),i=n.add(n.mul(e.a,s),o),a=n.add(n.ONE,n.mul(e.d,n.mul(s,o)));return n.eql(i,a)}function sg(n,e={}){
bn(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,r=ng("edwards",n,t,$e(t,"FpFnLE")),{Fp:s,Fn:o}=r,i=r.CURVE,{h:a}=i;if(yi(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(yi(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");bn(t,{},{uvRatio:"function",randomBytes:"function"});let c=$e(t,"r\
andomBytes")??gi,l=$e(t,"uvRatio"),f=xc<<BigInt(s.BYTES*8)-bi;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>bi)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,S)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,S))}}catch{
return{isValid:!1,value:yc}}}:l;if(!vk(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,S,L=!1){
let I=L?bi:yc;return ks("coordinate "+k,S,I,s.ORDER),S}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(S,L,I,T){this.X=p("x",S),this.Y=p("y",L),this.Z=p("z",I,!0),this.T=p("t",T),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof g)throw new Error("extended point not allowed");let{x:L,y:I}=S||{};return p("x",L),p("y",I),new g(L,I,s.ONE,s.mul(L,I))}static fromBytes(S,L=!1){let I=s.BYTES,{a:T,d:W}=i;S=Un(mt(S,I,"\
point")),vn(L,"zip215");let H=Un(S),G=S[I-1];H[I-1]=G&-129;let C=Hn(H),te=L?f:s.ORDER;ks("point.y",C,yc,te);let Q=s.sqr(C),U=s.sub(Q,s.ONE),V=s.sub(s.mulN(W,Q),T),{isValid:A,value:P}=h(U,V);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let q=u(P),$=(G&128)!==0;if(!L&&s.is0(P)&&$)throw new RangeError("bad point: x=0 and x_0=1");return $!==q&&(P=s.neg(P)),g.fromAffine({x:P,y:L?s.create(C):C})}static fromHex(S,L=!1){
return g.fromBytes(Um(S),L)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,L=!0){return vn(L,"isLazy"),y.setWindowSize(this,S),L||this.multiply(xc),this}assertValidity(){
let S=this,{a:L,d:I}=i;if(S.is0())throw new RangeError("bad point: ZERO");let{X:T,Y:W,Z:H,T:G}=S,C=s.sqr(T),te=s.sqr(W),Q=s.sqr(H),U=s.sqr(Q),V=s.mul(C,L),A=s.mul(s.add(V,te),Q),P=s.add(U,s.mul(I,s.mul(
C,te)));if(!s.eql(A,P))throw new RangeError("bad point: equation left != right (1)");let q=s.mul(T,W),$=s.mul(H,G);if(!s.eql(q,$))throw new RangeError("bad point: equation left != right (2)")}equals(S){
m(S);let{X:L,Y:I,Z:T}=this,{X:W,Y:H,Z:G}=S,C=s.mul(L,G),te=s.mul(W,T),Q=s.mul(I,G),U=s.mul(H,T);return s.eql(C,te)&&s.eql(Q,U)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:S,Y:L,Z:I}=this,T=s.sqr(S),W=s.sqr(L),H=s.mul(s.sqr(I),xc),G=d(T),C=s.addN(S,L),te=s.sub(s.subN(s.sqr(C),T),W),Q=s.addN(G,W),U=s.subN(Q,H),V=s.subN(G,W),A=s.mul(
te,U),P=s.mul(Q,V),q=s.mul(te,V),$=s.mul(U,Q);return new g(A,P,$,q)}add(S){m(S);let{d:L}=i,{X:I,Y:T,Z:W,T:H}=this,{X:G,Y:C,Z:te,T:Q}=S,U=s.mul(I,G),V=s.mul(T,C),A=s.mul(s.mulN(H,L),Q),P=s.mul(W,te),q=s.
sub(s.subN(s.mulN(s.addN(I,T),s.addN(G,C)),U),V),$=s.subN(P,A),oe=s.addN(P,A),ue=s.sub(V,d(U)),ce=s.mul(q,$),Oe=s.mul(oe,ue),Be=s.mul(q,ue),st=s.mul($,oe);return new g(ce,Oe,st,Be)}subtract(S){return m(
S),this.add(S.negate())}multiply(S){if(!o.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:L,f:I}=y.mulSecret(this,S,a,w);return w([L,I])[0]}multiplyUnsafe(S){if(!o.
isValid(S))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return S===yc?g.ZERO:this.is0()||S===bi?this:y.mulUnsafe(this,S,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(S){let L=this,I=S;if(I!=null&&typeof I!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof I);let{X:T,Y:W,Z:H}=L,G=L.is0();I==null&&
(I=G?s.create(rg):s.inv(H));let C=s.mul(T,I),te=s.mul(W,I),Q=s.mul(H,I);if(G)return{x:s.ZERO,y:s.ONE};if(!s.eql(Q,s.ONE))throw new Error("invZ was invalid");return{x:C,y:te}}clearCofactor(){return a===
bi?this:a===xc?this.double():a===xk?this.double().double():a===rg?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:S,y:L}=this.toAffine(),I=s.toBytes(L);return I[I.length-1]|=u(S)?
128:0,I}toHex(){return Hm(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>Qm(g,k),y=new gc(g,c);return y.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function og(n,e,t={}){if(vi(n),typeof e!="function")throw new Error('"hash" function param is required');let r=e,s=t;bn(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=$e(s,"prehash"),{BASE:i,Fp:a,Fn:c}=n;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=r.outputLen,f=2*a.BYTES;if(l!==void 0&&(wi(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=$e(s,"randomBytes")??gi,h=$e(s,"toMontgomery"),
d=$e(s,"toMontgomerySecret"),p=$e(s,"adjustScalarBytes"),m=p===void 0?A=>A:p,g=$e(s,"domain"),w=g===void 0?(A,P,q)=>{if(vn(q,"phflag"),P.length||q)throw new Error("Contexts/pre-hash are not supported");
return A}:g;function y(A){return c.create(Hn(A))}function k(A){let P=C.secretKey;mt(A,C.secretKey,"secretKey");let q=mt(r(A),2*P,"hashedSecretKey"),$=m(q.slice(0,P)),oe=q.slice(P,2*P),ue=y($);return{head:$,
prefix:oe,scalar:ue}}function S(A){let{head:P,prefix:q,scalar:$}=k(A),oe=i.multiply($),ue=oe.toBytes();return{head:P,prefix:q,scalar:$,point:oe,pointBytes:ue}}function L(A){return S(A).pointBytes}function I(A=Uint8Array.
of(),...P){let q=oh(...P);return y(r(w(q,mt(A,void 0,"context"),!!o)))}function T(A,P,q={}){bn(q,{},{},"options"),A=Un(mt(A,void 0,"message"));let $=$e(q,"context");$!==void 0&&($=Un(mt($,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:oe,scalar:ue,pointBytes:ce}=S(P),Oe=I($,oe,A),Be=i.multiply(Oe).toBytes(),st=I($,Be,ce,A),Ke=c.create(Oe+st*ue);if(!c.isValid(Ke))throw new Error("sign failed: invalid s");
let Ze=oh(Be,c.toBytes(Ke));return mt(Ze,C.signature,"result")}let W={zip215:$e(s,"zip215")};function H(A,P,q,$=W){bn($);let oe=$e($,"context"),ue=$e($,"zip215"),ce=ue===void 0?!!W.zip215:ue,Oe=C.signature;
A=Un(mt(A,Oe,"signature")),P=mt(P,void 0,"message"),q=Un(mt(q,C.publicKey,"publicKey")),ce!==void 0&&vn(ce,"zip215"),w(Uint8Array.of(),oe===void 0?Uint8Array.of():mt(oe,void 0,"context"),!!o),o&&(P=o(
P));let Be=Oe/2,st=A.subarray(0,Be),Ke=Hn(A.subarray(Be,Oe)),Ze,Ge,at;try{Ze=n.fromBytes(q,ce),Ge=n.fromBytes(st,ce),at=i.multiplyUnsafe(Ke)}catch{return!1}if(!ce&&Ze.isSmallOrder())return!1;let Dt=I(
oe,st,q,P);return Ge.add(Ze.multiplyUnsafe(Dt)).subtract(at).clearCofactor().is0()}let G=a.BYTES,C={secretKey:G,publicKey:G,signature:2*G,seed:G};function te(A){return A=A===void 0?u(C.seed):A,mt(A,C.
seed,"seed")}function Q(A){return mi(A)&&A.length===C.secretKey}function U(A,P){P!==void 0&&vn(P,"zip215");try{return!!n.fromBytes(A,P===void 0?W.zip215:P)}catch{return!1}}let V={getExtendedPublicKey:S,
randomSecretKey:te,isValidSecretKey:Q,isValidPublicKey:U,toMontgomery(A){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(n.fromBytes(A))},toMontgomerySecret(A){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(A)}};return Object.freeze(C),Object.freeze(V),Object.freeze({keygen:wc(te,L),getPublicKey:L,sign:T,verify:H,
utils:V,Point:n,lengths:C})}var Es=BigInt(0),Sn=BigInt(1),vc=BigInt(2);function ig(n,e){return n+e-(e>>Sn<<Sn)}function bk(n){let e=BigInt(6)*n;return(t,r,s)=>{let o=r+s,a=((e+s-r)*t+r)%n;return{x_2:a,x_3:o-a}}}function kk(n){bn(n,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=n;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:$e(e,"randomBytes"),scalarMultBase:$e(e,"scalarMultBase")})}function ag(n){let e=kk(n),{P:t,type:r,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=r==="x25519";if(!c&&r!=="x448")throw new Error("invalid type");let l=i===void 0?gi:i,f=c?255:448,u=bk(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?vc**
BigInt(254):vc**BigInt(447),g=c?BigInt(8)*(vc**BigInt(251)-Sn):BigInt(4)*(vc**BigInt(445)-Sn),w=m+g+Sn,y=A=>Ye(A,t),k=S(d);function S(A){return Gr(y(A),h)}function L(A){let P=Un(mt(A,h,"uCoordinate"));
return c&&(P[31]&=127),y(Hn(P))}function I(A){return Hn(s(Un(mt(A,h,"scalar"))))}let T=new Set(c?[Es,Sn,t-Sn,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Es,Sn,t-Sn]);function W(A,P){let q=L(P);if(T.has(q))throw new Error("invalid private or public key received");let $=te(
q,I(A));if($===Es)throw new Error("invalid private or public key received");return S($)}function H(A){if(a===void 0)return W(A,k);let P=I(A);ks("scalar",P,m,w);let q=y(a(P));if(q===Es)throw new Error(
"invalid private or public key received");return S(q)}let G=H,C=W;function te(A,P){ks("u",A,Es,t),ks("scalar",P,m,w);let q=P,$=t+A,oe=Sn,ue=Es,ce=A,Oe=Sn,Be=q^q>>Sn;for(let Ze=BigInt(f-1);Ze>=Es;Ze--){
let Ge=ig(t,Be>>Ze);({x_2:oe,x_3:ce}=u(Ge,oe,ce)),{x_2:ue,x_3:Oe}=u(Ge,ue,Oe);let at=oe+ue,Dt=y(at*at),xt=oe-ue,Dr=y(xt*xt),hs=Dt-Dr,Js=ce+Oe,Zs=ce-Oe,Qs=y(Zs*at),eo=y(Js*xt),to=Qs+eo,no=Qs-eo;ce=y(to*
to),Oe=y($*y(no*no)),oe=y(Dt*Dr),ue=y(hs*(Dt+y(p*hs)))}let st=ig(t,q);({x_2:oe,x_3:ce}=u(st,oe,ce)),{x_2:ue,x_3:Oe}=u(st,ue,Oe);let Ke=o(ue);return y(oe*Ke)}let Q={secretKey:h,publicKey:h,seed:h},U=A=>(A=
A===void 0?l(h):A,mt(A,Q.seed,"seed"),A),V={randomSecretKey:U};return Object.freeze(Q),Object.freeze(V),Object.freeze({keygen:wc(U,G),getSharedSecret:C,getPublicKey:G,scalarMult:W,scalarMultBase:H,utils:V,
GuBytes:k.slice(),lengths:Q})}var cg=BigInt(0),mh=BigInt(1),lg=BigInt(2),Sk=BigInt(3),Ek=BigInt(5),Ok=BigInt(8),bc=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Ak={p:bc,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Ok,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function hg(n){let e=BigInt(
10),t=BigInt(20),r=BigInt(40),s=BigInt(80),o=bc,a=n*n%o*n%o,c=kn(a,lg,o)*a%o,l=kn(c,mh,o)*n%o,f=kn(l,Ek,o)*l%o,u=kn(f,e,o)*f%o,h=kn(u,t,o)*u%o,d=kn(h,r,o)*h%o,p=kn(d,s,o)*d%o,m=kn(p,s,o)*d%o,g=kn(m,e,
o)*f%o;return{pow_p_5_8:kn(g,lg,o)*n%o,b2:a}}function gh(n){return n[0]&=248,n[31]&=127,n[31]|=64,n}var fg=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Mk(n,e){
let t=bc,r=Ye(e*e*e,t),s=Ye(r*r*e,t),o=hg(n*s).pow_p_5_8,i=Ye(n*r*o,t),a=Ye(e*i*i,t),c=i,l=Ye(i*fg,t),f=a===n,u=a===Ye(-n,t),h=a===Ye(-n*fg,t);return f&&(i=c),(u||h)&&(i=l),Xm(i,t)&&(i=Ye(-i,t)),{isValid:f||
u,value:i}}var ki=sg(Ak,{uvRatio:Mk}),ug=ki.Fp;function Rk(n){let{y:e}=n;return ug.toBytes(ug.div(mh+e,mh-e))}function Tk(n){let e=ki.Fp.BYTES;return gn(n,e),gh(go(n.subarray(0,e))).slice(0,e)}function Ck(n){return og(ki,go,Object.assign({adjustScalarBytes:gh,toMontgomery:Rk,toMontgomerySecret:Tk,zip215:!0},n))}var pr=Ck({});var dg=(()=>{let n=bc,e=t=>{let{pow_p_5_8:r,b2:s}=hg(t);return Ye(kn(r,Sk,n)*s,n)};return ag({P:n,type:"x25519",powPminus2:e,adjustScalarBytes:gh,scalarMultBase:t=>{let r=Ye(t,ki.Fn.ORDER);if(r===cg)return cg;
let s=ki.BASE.multiply(r);return Ye((s.Z+s.Y)*e(Ye(s.Z-s.Y,n)),n)}})})();var pg=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var{Point:mg}=pr,{BASE:kc,Fn:wh}=mg,Lk=`ec${"ff".repeat(30)}7f`,ko=n=>wh.create(Hn(n));function yh(n){return kc.multiply(ko(Ce(n))).add(mg.fromHex(Lk)).toHex()}function gg(n,e,t){let r=ko(Ce(n));for(let s=kc.
multiply(r);;s=s.add(kc),r+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=Ve(Gr(wh.create(r+ko(Ce(v.binding(o)))),32));if(yh(i)[61]==="0")return{binding:o,scalar:i}}}function wg(n,e,t){for(let r=0;;r++){
let s=ko(go(Rt(n,Ce(e),Gr(r,4),t))),o=kc.multiply(s).toBytes(),i=ko(go(Rt(o,Ce(e),t)));if(i%2n===0n)return Rt(o,Gr(wh.create(s+i*ko(n)),32))}}var Ik=Vn("guildhall\0"),mr="bound:",_k=Ce("302e020100300506032b657004220420");function yg(n){return`${n.slice(0,62)}${Number.parseInt(n.slice(62),16)&127}`.toLowerCase()}var Bk=new Set([...pg,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map(yg));function xg(n){return Bk.has(yg(n))}function xh(n){return Rt(Ik,Ce(n))}function rn(n){return Ve(so(n))}var gt=class{#e;#t;#n;public;constructor(e=rn(32)){
if(this.#n=e.includes(mr),this.#e=gn(Ce(e.replace(mr,"").trim()),32),this.#n){this.public=yh(Ve(this.#e));return}let t=Rt(_k,this.#e);this.#t=xo?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let r=this.#t?.
export({format:"jwk"}).x;this.public=Ve(r?Buffer.from(r,"base64url"):pr.getPublicKey(this.#e))}exportSeed(){return(this.#n?mr:"")+Ve(this.#e)}sign(e){let t=xh(e);return this.#n?Ve(wg(this.#e,this.public,
t)):Ve((this.#t&&xo?.sign(null,t,this.#t))??pr.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Bt(n,e,t){if(xg(n))return!1;let[r,s,o]=[Ce(n),xh(e),Ce(t)];try{let i=()=>({
kty:"OKP",crv:"Ed25519",x:Buffer.from(r).toString("base64url")});return xo?.verify(null,s,{key:i(),format:"jwk"},o)?!0:pr.verify(o,s,r,{zip215:!0})}catch{return!1}}async function Sc(n){let e=new Map,t=async([
s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Ce(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!xg(s)&&a.verify("Ed25519",c,Ce(i),xh(o))},r=await Promise.all(
n.map(s=>t(s).catch(()=>!1)));return n.every((s,o)=>r[o]||Bt(...s))}function Nt(n,e,{value:t,signature:r}){return Bt(n,e(t),r)}function En(n=[]){if(n.some(zn))throw new ft}function Nk(n){let e=n.kind==="Set"?n.value:n;return e.kind==="Later"?e.value:null}function So(n){let[e,t]=[n&&Nk(n.content),n?.annex.extensions??[]];return e?
[e,...t]:t}function Ec({verdicts:n,extensions:e=[]}){return[...e,...n.flatMap(t=>t.kind==="Later"?[t.value]:[])]}function vg(n){let e=n.kind==="Status"?n.value:n;return e.kind==="Later"?e.value:null}function Mt({
value:{verdicts:n}}){let e=n.findIndex(({kind:t})=>t!=="Later");return e<0?[]:n.slice(e)}function vh(n){let e=n.kind==="Amendment"?n.amendment.value.change:null;return e?.kind==="Later"?[e.value]:[]}var O={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,passS:30*86400,timeoutS:30*86400,timeouts:16384,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,
records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,
idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function ot(n,e){return n.length<=e&&Vn(n).length<=e}function Eo(n,e=lo){let t=e===Xn?O.format1BodyBytes:O.bodyBytes;switch(n.kind){case"Message":return ot(
n.content_type,O.labelBytes)&&n.body.length<=t;case"Create":return ot(n.name,O.streamNameBytes)&&ot(n.profile.name,O.labelBytes);case"Join":return ot(n.profile.name,O.labelBytes);case"SetProfile":return ot(
n.value.name,O.labelBytes);case"SetName":return ot(n.value,O.labelBytes);case"Set":return Pk(n.value);case"Channel":return n.value.kind==="Archive"||ot(n.value.name,O.streamNameBytes);case"Timeout":return n.
for_s<=O.timeoutS;case"Purge":return n.ranges.length<=O.purgeRanges;case"Missing":return n.ranges.length<=O.missingRanges;default:return!0}}function Pk(n){switch(n.kind){case"Name":return ot(n.value,O.
streamNameBytes);case"Topic":return ot(n.value,O.valueBytes);case"Rule":return n.value.kind!=="SlowS"||n.value.value<=O.slowS;case"Key":return ot(n.name,O.labelBytes)&&(n.value?.length??0)<=O.valueBytes;default:
return!0}}function bg(n){let e=[...n].reduce((t,[r,s])=>t+Vn(r).length+s.length,0);return n.size<=O.keys&&e<=O.keysBytes}var Ac=2n**40n-1n;function de(n){return n&Ac}function sn(n){return Number(n>>40n)}function Ie(n,e){return(BigInt(n.loss)<<40n)+e}var Oc=n=>n-de(n),kg=n=>n.every((e,t)=>e>(n[t-1]??-1n)),Vr=class n{losses;base;static PLAIN=new n(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return kg([...this.losses.map(Oc),this.base])&&kg([0n,...this.losses.map(de),e])}runs(){let e=[...this.losses,this.base+Ac];return e.map((t,r)=>({
start:Oc(t)+de(e[r-1]??0n),end:t}))}position(e){return e>Ac?BigInt(e):Oc(this.losses.find(t=>e<de(t))??this.base)+e}index(e){let t=this.runs().find(({end:r})=>e<r);return t?de(e>t.start?e:t.start):BigInt(
e)}has(e){return this.runs().some(({start:t,end:r})=>t<=e&&e<r)}survivors({start:e,end:t}){return this.runs().map(r=>({start:r.start>e?r.start:e,end:r.end<t?r.end:t})).filter(r=>r.start<r.end)}renumbered(e){
return this.position(this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let r=this.losses.map(i=>({start:i,end:this.position(de(i))}));if(e===t&&Oc(t)<=
this.base)return r.filter(i=>i.end>e);let[s,o]=[r.at(-1)?.end??0n,t|Ac];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(de).sort((r,s)=>Number(r-s)).
find(r=>this.position(r)!==e.position(r))??null}};function Rc(n){if(n.kind==="Create")return[n.name,n.profile.name];if(n.kind==="Join")return[n.profile.name];if(n.kind==="SetProfile")return[n.value.name];if(n.kind==="SetName")return[n.value];if(n.kind===
"Channel")return n.value.kind==="Archive"?[]:[n.value.name];let e=n.kind==="Set"?n.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Hk(n,[e="",t=""]){if(n.kind==="Create")return{
...n,name:e,profile:{...n.profile,name:t}};if(n.kind==="Join")return{...n,profile:{...n.profile,name:e}};if(n.kind==="SetProfile")return{...n,value:{...n.value,name:e}};if(n.kind==="SetName")return{...n,
value:e};if(n.kind==="Channel"&&n.value.kind!=="Archive")return{...n,value:{...n.value,name:e}};let r=n.kind==="Set"?n.value:null;return r?.kind==="Name"||r?.kind==="Topic"?{kind:"Set",value:{...r,value:e}}:
n}function Sg(n){return Rc(n).map(e=>e?{kind:"Salt",value:rn(16)}:null)}var bh=n=>n?.kind==="Hash";function gr({annex:n}){return n.covers.some(bh)}function Eg({content:n,version:e}){return n.kind==="S\
et"&&n.value.kind==="Key"||e<lt&&Rc(n).some(Boolean)}function Og(n){let[{covers:e},t]=[n.annex,gr(n)],r=n.version>=lt?Rc(n.content):[],s=(o,i)=>r[i]===""===(!o||t)&&(!o||bh(o)===t);return r.length===e.
length&&e.every(s)}function Tc(n,e){return e.kind==="Salt"?["",{kind:"Hash",value:v.text([e.value,n])}]:[n,e]}function Ag(n){if(!n.annex.covers.some(Boolean))return n;let[e,t]=[Rc(n.content),[...n.annex.
covers]];return e.forEach((r,s)=>{t[s]&&([e[s],t[s]]=Tc(r,t[s]))}),{...n,content:Hk(n.content,e),annex:{...n.annex,covers:t}}}function Mc(n,e){if(!e)return[n,null];let[t,r]=Tc(n,e.cover);return[t,{...e,
cover:r}]}function Os(n){let{role:e,joined:t,joined_at:r,floor:s,profile:o,demoted:i,naming:a,keys:c,extensions:l}=n,[f,u]=Mc(o.name,a),h={role:e,joined:t,joined_at:r,floor:s,profile:{name:f,home:o.home},
demoted:i,naming:u,keys:c};return l?{...h,extensions:l}:h}function Mg(n){let[e,t]=Mc(n.name,n.naming);return{...n,name:e,naming:t}}function Cc(n){let[e,t]=Mc(n.name,n.namings[0]),[r,s]=Mc(n.topic,n.namings[1]);
return v.settings({...n,name:e,topic:r,namings:[t,s]})}function zr(...n){return!n.some(e=>bh(e?.cover))}function kh(n){return n.kind==="Retract"?[de(n.position)]:(n.kind==="Purge"||n.kind==="Missing"?
n.ranges:[]).filter(({start:t,end:r})=>r===t+1n).map(({start:t})=>de(t))}function Si(n,e){return kh(n).includes(e)}function zt(n,e,t){let r=t.content.kind==="Create"&&e!==n;return v.entry({group:n,stream:r?le:e,...Ag(t)})}function wr(n,e){let t=v.circle(zt(n,le,e));return e.version<lt||e.content.kind!=="Create"?t:
Oh(t,e.content.history)}function Tg(n,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:qp(v.circle(zt(n,n,e)),t.history)}function Cg(n,{stream:e,entry:t}){
return v.signedEntry([zt(n,e,t),t.signature])}function Ct(n){return v.author([n.author,v.salt(n.salt)])}var Ei=2**32-1;function on({kind:n}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(n)}function Uk(n){return on(n)?+(n.kind!=="Join"&&n.kind!=="Accept"):null}function an(n){return n.kind==="Set"&&n.value.kind==="History"&&n.value.value==="SinceJoin"}function Lc(n){return rn(
8)+Ve(re(F,n))}function Lg({version:n,content:e,salt:t}){return n>=lt&&an(e)?Le(F,Ce(t.slice(16))):0n}function Oo(n,e,t,r,s,o={...ui,turn:Uk(r)},i=rn(16)){let a={version:lo,author:n.public,salt:i,deadline:s,
content:r,annex:{...o,covers:Sg(r)}};return{stream:t,entry:{...a,signature:n.sign(zt(e,t,a))}}}function Zn({kind:n}){return n==="Message"||n==="Seal"?n:["Retract","Purge","Expire","Missing"].includes(
n)?"Purge":"State"}function Oi({kind:n}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].includes(
n)}function Ig({kind:n}){return n==="Create"||n==="Join"||n==="SetProfile"||n==="SetHome"}function Eh(n){return n.kind==="SetProfile"?n.value.home:n.kind==="SetHome"?n.value:n.kind==="Create"||n.kind===
"Join"?n.profile.home:null}function Ic(n){return n.content.kind==="Close"?n.content.value.user:Qn(n)}function Qn({author:n,content:e}){return e.kind==="Leave"?n:e.kind==="Kick"||e.kind==="Ban"||e.kind===
"Removal"?e.user:null}function Dk(n){let{version:e,content:t,annex:r}=n,{kind:s}=t;return e<ms&&So(n).length>0||r.pass!==null&&(e<ms||s!=="Join")?!1:["Channel","BeginChannel","Timeout","KeepInvite"].includes(
s)?e>=ms:r.turn===null&&e>=lt&&on(t)||e<lt&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(s)||e<=lt&&s==="Rehome"||e<lt&&s==="Se\
t"&&t.value.kind==="Rule"?!1:!(e===Xn?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(s)}function Fk({version:n,content:e,annex:{signer:t}}){return t.kind==="First"?!0:n<lt||Oi(e)?!1:
t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function Rg(n){return n.length>0&&n.every(({start:e,end:t},r)=>e<t&&e>=(n[r-1]?.end??0n))}function _g(n,e,t){let{content:r,deadline:s}=e;
if(!Dk(e)||!Og(e)||!Fk(e)||!Eo(r,e.version)||s<t.time||s>t.time+O.deadlineS)return!1;let{pass:o}=e.annex;if(o!==null&&(o<s||o>s+O.passS))return!1;if(r.kind==="BeginChannel")return t.position===0n&&ro(
t.stream)===r.value;if(r.kind==="Channel")return t.stream===n;if(ne(t.stream)&&!Kp(r))return!1;if(r.kind==="Purge"||r.kind==="Missing"){let i=r.ranges.map(({start:a,end:c})=>({start:de(a),end:de(c)}));
return Rg(r.ranges)&&Rg(i)}return r.kind==="Create"?t.position===0n&&(t.stream===n||t.stream===wr(n,e)):r.kind!=="Add"||t.stream!==n}var Sh="676833";function Oh(n,e){return`${n.slice(0,-8)}${Sh}${e===
"Full"?"01":"00"}`}function _c(n){return n.endsWith(`${Sh}00`)?"SinceJoin":n.endsWith(`${Sh}01`)?"Full":null}function Bg(n,e,t){let r=s=>BigInt(`0x${s.slice(0,16)}`);return n.slice(0,16)+(r(v.mapPath(
e))^r(t)).toString(16).padStart(16,"0")}var Ng="/v1/client",Bc=class extends Error{},Ao=class extends Error{constructor(){super("the server has too many callers")}};function jk(n){let{value:e,additions:t}=Xp(Om,n),r=t.get(cc);try{return r?{
...e,staples:Le(Im,r)}:e}catch{return e}}async function*Pg(n,e){let t=[],r=0,s=null;for await(let o of n){if(e?.(o.length),t.push(o),r+=o.length,r<(s??4))continue;let i=new wn(qk(t,r));for(;i.left>=(s??
4);)if(s===null)s=i.number(4),x(s<=O.frameBytes,"Malformed");else{let a=jk(i.take(s)),c=vg(a);if(!c)yield a;else if(zn(c))throw new ft(!1);s=null}r=i.left,t=[i.take(r)]}if(s!==null||r>0)throw new Error(
"the response ended inside a frame")}function qk(n,e){let t=new Uint8Array(e),r=0;for(let s of n)t.set(s,r),r+=s.length;return t}var se=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},nt=class extends Error{wasHeard;constructor(e,t,r=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=r}},er=class extends Error{constructor(){super("its chain is older than the one asked for")}},Kk={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",Later:"the group's author\
ity refused, for a reason that this program does not know; upgrade it to see that",Archived:"the channel is archived",Inherited:"a moderator removed this circle's owner, so for 30 days nobody can set \
its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is locked down, so only its moderators can post, invite or add anything",TimedOut:"a moderator \
has timed you out; you can still read, retract and leave until it ends",PassInvalid:"the pass is not valid: it is for another key, is used, has expired, or ends over 30 days from now",NoPreview:"the l\
ink works, but the group's owner shows nothing before a join",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},D=class extends Error{refusal;name="\
Refused";constructor(e){super(Kk[e]??`the group's authority refused: ${e}`),this.refusal=e}},On=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}},cn=class extends Error{name="LostRemovals";constructor(){super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};
function Mn(n,e){if(e==="NotMember")return new On;let t=new D(e);return e==="DeadlinePassed"||e==="Unsettled"?new jt([n],t):t}var _e=class extends Error{problem;name="Declined";constructor(e){super(`t\
he server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},$k={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"\
deleted this group",User:"blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},Pt=class extends _e{block;name="Blocked";constructor(e){
super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${$k[e.what]}${t}`}};function Wk(n){switch(n.
kind){case"Bytes":return`you have written all that you may in this group, and have room in ${n.retry_after_s} s`;case"Length":return`you may write at most ${n.bytes_max} bytes at once in this group`;case"\
Circles":return`you own as many circles as you may in this group, which is ${n.most}`;case"Registrations":return`your address has registered too often, and may again in ${n.retry_after_s} s`}}var kt=class extends _e{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=Wk(e)}},An=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${ai}; `+(e<ai?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Gk=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Ro(n){if(n.kind==="Blocked")return new Pt(n.value);if(n.kind==="OverQuota")return new kt(n.value);let e=n.kind==="BadRequest"&&Gk.exec(n.value)?.[2];return e?new An(Number(e)):new _e(n)}var Xt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Yt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},jt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},tr=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},ze=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},yr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Mo=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Ft(n){return n.map(({cause:e})=>e)}function it(n,e){
return n instanceof _e&&n.problem.kind===e}function Nc(n){let[e]=Ft(n),t=r=>[De,Mo,yr].some(s=>r instanceof s)||r instanceof D&&r.refusal==="WrongHome";return Ft(n).some(t)?"Lied":e instanceof _e&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:Ft(n).some(r=>r instanceof Ao)?"Crowded":e instanceof er||it(e,"UnknownGroup")?"Behind":Ft(n).some(r=>r instanceof ft)||e instanceof An||e instanceof _e&&
!it(e,"Unavailable")?"Declined":n.some(r=>r instanceof nt&&r.wasHeard)?"Unavailable":"Unreachable"}function As(n,e=[]){if(Ft(e).some(r=>it(r,"Stopped")))return new Yt;if(Ft(e).some(r=>it(r,"Full")))return new Xt;
let t=Ft(e).find(r=>r instanceof Pt||r instanceof kt);return Ft(e).some(r=>r instanceof ft)||Ft(n).some(Ah)?new ft:t??Mh(n)??new se(n)}function Ah(n){return n instanceof ft&&n.isCertain}function Mh(n){
let e=Ft(n).filter(t=>!it(t,"UnknownGroup"));return e.every(t=>t instanceof An)?e.at(-1):void 0}async function Rh(n,e,t){let r=await n.sign(n.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await n.submit([r]);if(typeof s=="string")throw Mn(r,s);return Tg(n.id,r.entry)}function Th(n,e,t){
return n.write(n.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function Ch(n,e,t=!0){return n.write(n.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function Ai(n){
let e=[];for await(let t of n.list(n.id,"Channels"))x(e.push(t)<=O.channels,"Rows");return new Map(e.sort(([,t],[,r])=>Number(t.created-r.created)))}function Pc(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var Hc=n=>n?`"${n}" `:"";function Lh(n,e=""){if(typeof n!=
"boolean")throw new TypeError(Hc(e)+"expected boolean, got type="+typeof n);return n}function Uc(n,e=""){if(typeof n!="number")throw new TypeError(Hc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(
n)||n<0)throw new RangeError(Hc(e)+"expected integer >= 0, got "+n);return n}function Lt(n,e,t=""){if(Pc(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Uc(e,"length");let r=Pc(n),s=e!==void 0?` o\
f length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=Hc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Mi(n){return new Uint32Array(n.buffer,n.byteOffset,Math.floor(n.byteLength/4))}function Ri(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}var nr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function St(n){return n<<24&4278190080|n<<8&16711680|n>>>8&65280|n>>>24&255}function Vk(n){for(let e=0;e<n.length;e++)n[e]=St(n[e]);return n}var Ti=nr?n=>n:Vk;function Xr(n,e){return!n.byteLength||!e.byteLength?!1:n.buffer===e.buffer&&n.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<n.byteOffset+n.byteLength}function Dc(n,e){if(n=Lt(n),e=Lt(e),n.length!==e.length)return!1;let t=0;for(let r=0;r<n.length;r++)t|=n[r]^e[r];return t===0}function Ci(n,e,t=0){for(let r=t;r<n.length;r++)if(Pc(n[r]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function zk(n){if(!n)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Fc=(n,e)=>{function t(r,...s){if(Lt(r,void 0,"key"),n.nonceLength!==void 0){let u=s[0];Lt(
u,n.varSizeNonce?void 0:n.nonceLength,"nonce"),s[0]=Bh(u)}let o=n.tagLength,i=n.nonceLength!==void 0?1:0;n.withAAD||Ci(s,!1,i),n.withAAD&&s[i]!==void 0&&Lt(s[i],void 0,"AAD");let a=e(r,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Lt(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=zk(l),Lt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Lt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,n),t};function Ih(n,e,t=!0){if(Uc(
n,"expectedLength"),Lh(t,"onlyAligned"),e===void 0)return new Uint8Array(n);if(Lt(e,n,"output"),t&&!_h(e))throw new Error("invalid output, must be aligned");return e}function _h(n){return n.byteOffset%4===0}function Bh(n){Lt(n);let e=new Uint8Array(n.length);return e.set(n),e}var jc=16,Xk=512,Yk=(()=>{let n=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let r=0;r<8;r++)e&1<<r&&(t^=3774873600>>>7-r);n[e]=t}return n})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),be=new Int32Array(4),ln=new Uint8Array(jc),Yr=(n,e)=>n[e]<<24|n[e+1]<<16|n[e+2]<<8|n[e+3],Jr=(n,e)=>n[e+3]<<24|n[e+2]<<16|n[e+1]<<8|n[e];function Jk(n,e,t,r,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;n[h]=0,e[h]=0,t[h]=0,r[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;n[p]=i,e[p]=a,t[p]=c,r[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=n[p],g=e[p],w=t[p],y=r[p];for(let k=1;k<d;k++){let S=h+k,L=p+k;n[L]=m^n[S],e[L]=g^e[S],t[L]=w^t[S],r[L]=y^r[S]}}}}function Li(n,e,t,r,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,y=(p&
255)+768;l^=n[m]^n[g]^n[w]^n[y],f^=e[m]^e[g]^e[w]^e[y],u^=t[m]^t[g]^t[w]^t[y],h^=r[m]^r[g]^r[w]^r[y]}else for(let m=0;m<4;m++){let g=Yk[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,y=(p&15)+16;l^=n[w]^n[y],f^=e[w]^e[y],u^=t[w]^t[y],h^=r[w]^r[y],p>>>=8}}be[0]=l,be[1]=f,be[2]=u,be[3]=h}function Hg(n,e,t){let r=be[0],s=be[1],o=be[2],i=be[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+3],l=((i>>>16^n[a+2])&255)+256,f=((i>>>8^n[a+1])&255)+512,u=((i^n[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+7],l=((o>>>16^n[a+6])&255)+256,f=((o>>>8^n[a+5])&255)+512,u=((o^n[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+11],l=((s>>>16^n[a+10])&255)+256,f=((s>>>8^n[a+9])&255)+512,u=((s^n[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a+15],l=((r>>>16^n[a+14])&255)+
256,f=((r>>>8^n[a+13])&255)+512,u=((r^n[a+12])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^n[a+12],l=((i>>>16^n[a+13])&255)+256,f=((i>>>8^n[a+14])&255)+512,u=((i^n[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^n[a+8],l=((o>>>16^n[a+9])&255)+256,f=((o>>>8^n[a+10])&255)+512,u=((o^n[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^n[a+4],l=((s>>>16^n[a+5])&255)+256,f=((s>>>8^n[a+6])&255)+512,u=((s^n[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=r>>>24^n[a],l=((r>>>16^n[a+1])&
255)+256,f=((r>>>8^n[a+2])&255)+512,u=((r^n[a+3])&255)+768,r=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}be[0]=r,be[1]=s,be[2]=o,be[3]=
i}function Ug(n,e,t,r,s){be[0]=0,be[1]=0,be[2]=0,be[3]=0;let o=s>Xk;return Jk(ge,we,ye,xe,o?4:2,o?8:4,n,e,t,r),o?1024:32}function Nh(n,e,t){let r=e.length,s=r-r%jc;if(s>0)if(n===1024)Hg(e,s,t);else for(let o=0;o<s;o+=jc)t?Li(ge,we,ye,xe,!1,be[0]^Jr(e,o+12),be[1]^Jr(e,o+8),be[2]^Jr(e,o+4),be[3]^Jr(e,o)):Li(ge,we,ye,xe,!1,
be[0]^Yr(e,o),be[1]^Yr(e,o+4),be[2]^Yr(e,o+8),be[3]^Yr(e,o+12));if(s<r){ln.fill(0),ln.set(e.subarray(s));try{n===1024?Hg(ln,jc,t):t?Li(ge,we,ye,xe,!1,be[0]^Jr(ln,12),be[1]^Jr(ln,8),be[2]^Jr(ln,4),be[3]^
Jr(ln,0)):Li(ge,we,ye,xe,!1,be[0]^Yr(ln,0),be[1]^Yr(ln,4),be[2]^Yr(ln,8),be[3]^Yr(ln,12))}finally{ln.fill(0)}}}function Ph(n,e,t,r,s){Li(ge,we,ye,xe,n===1024,be[0]^e,be[1]^t,be[2]^r,be[3]^s)}function Dg(){
return be}function Fg(n){be.fill(0),ln.fill(0),ge.fill(0,0,n),we.fill(0,0,n),ye.fill(0,0,n),xe.fill(0,0,n)}var Hh=16;var e1=283;function Vg(n){if(![16,24,32].includes(n.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+n.length)}function Uh(n){return n<<1^e1&-(n>>7)}function jg(n,e){
let t=0;for(;e>0;e>>=1)t^=n&-(e&1),n=Uh(n);return t}var ke=(()=>{let n=new Uint8Array(256);for(let t=0,r=1;t<256;t++,r^=Uh(r))n[t]=r;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let r=n[255-t];r|=r<<8,e[n[t]]=(r^r>>4^r>>5^r>>6^r>>7^99)&255}
return Ri(n),e})();var t1=n=>n<<24|n>>>8,n1=n=>n<<8|n>>>24,Kc=n=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let r=ke[t],s=jg(r,3)<<24|r<<16|r<<8|jg(r,2);for(let o=0;o<n;o++)s=n1(s);e[t]=s}return e},z=Kc(0),Y=Kc(1),
J=Kc(2),X=Kc(3);var r1=(()=>{let n=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Uh(t))n[e]=t;return n})(),j=new Int32Array(60),fe=new Int32Array(4),Ii=new Int32Array(1024),To=new Uint8Array(Hh),Co=new Uint8Array(Hh),
xr=(n,e)=>n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24,qt=(n,e,t)=>{n[e]=t,n[e+1]=t>>>8,n[e+2]=t>>>16,n[e+3]=t>>>24},qg=n=>ke[n&255]|ke[n>>>8&255]<<8|ke[n>>>16&255]<<16|ke[n>>>24]<<24;function Kg(n,e){Lt(n,void 0,
"aes key"),Vg(n);let t=n.length,r=t>>>2,s=t+28;for(let o=0,i=0;o<r;o++,i+=4)e[o]=xr(n,i);for(let o=r;o<s;o++){let i=e[o-1];o%r===0?i=qg(t1(i))^r1[o/r-1]:r>6&&(o&7)===4&&(i=qg(i)),e[o]=e[o-r]^i}return s}function Lo(n,e,t,r,s){let o=s-4;n^=j[0],e^=j[1],t^=j[2],r^=j[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=z[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^j[f],a=z[e&255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>
24]^j[f+1],c=z[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^j[f+2],l=z[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^j[f+3],n=z[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^j[f+4],e=z[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^j[f+5],t=z[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^j[f+6],r=z[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^j[f+7];i=z[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^j[o-4],a=z[e&
255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>24]^j[o-3],c=z[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^j[o-2],l=z[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^j[o-1],fe[0]=(ke[i&255]|ke[a>>>8&255]<<8|ke[c>>>
16&255]<<16|ke[l>>>24]<<24)^j[o],fe[1]=(ke[a&255]|ke[c>>>8&255]<<8|ke[l>>>16&255]<<16|ke[i>>>24]<<24)^j[o+1],fe[2]=(ke[c&255]|ke[l>>>8&255]<<8|ke[i>>>16&255]<<16|ke[a>>>24]<<24)^j[o+2],fe[3]=(ke[l&255]|
ke[i>>>8&255]<<8|ke[a>>>16&255]<<16|ke[c>>>24]<<24)^j[o+3]}function s1(n,e,t,r,s,o,i,a,c,l,f,u,h){let d=j[h],p=j[h+1],m=j[h+2],g=j[h+3],w=j[h+4],y=j[h+5],k=j[h+6],S=j[h+7],L=j[h+8],I=j[h+9],T=j[h+10],W=j[h+11],H=j[h+12],G=j[h+13],C=j[h+14],te=j[h+15],Q=j[h+16],
U=j[h+17],V=j[h+18],A=j[h+19],P=j[h+20],q=j[h+21],$=j[h+22],oe=j[h+23],ue=j[h+24],ce=j[h+25],Oe=j[h+26],Be=j[h+27],st=j[h+28],Ke=j[h+29],Ze=j[h+30],Ge=j[h+31],at=j[12],Dt=j[13],xt=j[14],Dr=j[15],hs=j[16],
Js=j[17],Zs=j[18],Qs=j[19],eo=j[20],to=j[21],no=j[22],xu=j[23],vu=j[24],Ta=j[25],Ca=j[26],La=j[27];for(;f<u;f+=4,o++){let ds=n^(a?z[o^i]:X[o^i]),Re=e^z[ds&255],Te=t^X[ds>>>24],Fe=r^J[ds>>>16&255],je=s^
Y[ds>>>8&255],Ne=0,Pe=0,He=0,Ue=0;h>12&&(Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^at,Pe=z[Te&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^Dt,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>
24]^xt,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Fe>>>24]^Dr,Re=z[Ne&255]^Y[Pe>>>8&255]^J[He>>>16&255]^X[Ue>>>24]^hs,Te=z[Pe&255]^Y[He>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^Js,Fe=z[He&255]^Y[Ue>>>8&255]^
J[Ne>>>16&255]^X[Pe>>>24]^Zs,je=z[Ue&255]^Y[Ne>>>8&255]^J[Pe>>>16&255]^X[He>>>24]^Qs,h>20&&(Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^eo,Pe=z[Te&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^
to,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^no,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Fe>>>24]^xu,Re=z[Ne&255]^Y[Pe>>>8&255]^J[He>>>16&255]^X[Ue>>>24]^vu,Te=z[Pe&255]^Y[He>>>8&255]^J[Ue>>>
16&255]^X[Ne>>>24]^Ta,Fe=z[He&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[Pe>>>24]^Ca,je=z[Ue&255]^Y[Ne>>>8&255]^J[Pe>>>16&255]^X[He>>>24]^La)),Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^d,Pe=z[Te&255]^
Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^p,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^m,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Fe>>>24]^g,Re=z[Ne&255]^Y[Pe>>>8&255]^J[He>>>16&255]^X[Ue>>>
24]^w,Te=z[Pe&255]^Y[He>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^y,Fe=z[He&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[Pe>>>24]^k,je=z[Ue&255]^Y[Ne>>>8&255]^J[Pe>>>16&255]^X[He>>>24]^S,Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>
16&255]^X[je>>>24]^L,Pe=z[Te&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^I,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^T,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Fe>>>24]^W,Re=z[Ne&255]^Y[Pe>>>
8&255]^J[He>>>16&255]^X[Ue>>>24]^H,Te=z[Pe&255]^Y[He>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^G,Fe=z[He&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[Pe>>>24]^C,je=z[Ue&255]^Y[Ne>>>8&255]^J[Pe>>>16&255]^X[He>>>24]^te,
Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Q,Pe=z[Te&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^U,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^V,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&
255]^X[Fe>>>24]^A,Re=z[Ne&255]^Y[Pe>>>8&255]^J[He>>>16&255]^X[Ue>>>24]^P,Te=z[Pe&255]^Y[He>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^q,Fe=z[He&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[Pe>>>24]^$,je=z[Ue&255]^Y[Ne>>>
8&255]^J[Pe>>>16&255]^X[He>>>24]^oe,Ne=z[Re&255]^Y[Te>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^ue,Pe=z[Te&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Re>>>24]^ce,He=z[Fe&255]^Y[je>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^
Oe,Ue=z[je&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Fe>>>24]^Be,l[f]=c[f]^(ke[Ne&255]|ke[Pe>>>8&255]<<8|ke[He>>>16&255]<<16|ke[Ue>>>24]<<24)^st,l[f+1]=c[f+1]^(ke[Pe&255]|ke[He>>>8&255]<<8|ke[Ue>>>16&255]<<
16|ke[Ne>>>24]<<24)^Ke,l[f+2]=c[f+2]^(ke[He&255]|ke[Ue>>>8&255]<<8|ke[Ne>>>16&255]<<16|ke[Pe>>>24]<<24)^Ze,l[f+3]=c[f+3]^(ke[Ue&255]|ke[Ne>>>8&255]<<8|ke[Pe>>>16&255]<<16|ke[He>>>24]<<24)^Ge}}function $g(n,e,t,r,s,o,i,a,c,l){
let f=(e?r:St(i))>>>0;if(l<=8){for(let U=0;U<l;U+=4)if(e?r=f:i=St(f),Lo(r,s,o,i,n),c[U]=a[U]^fe[0],c[U+1]=a[U+1]^fe[1],c[U+2]=a[U+2]^fe[2],c[U+3]=a[U+3]^fe[3],f=f+1>>>0,!t&&!e&&f===0){let V=St(o)+1>>>
0;if(o=St(V),V===0){let A=St(s)+1>>>0;s=St(A),A===0&&(r=St(St(r)+1>>>0))}}e?r=f:i=St(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i;return}let u=j[0],h=j[1],d=j[2],p=j[3],m=j[4],g=j[5],w=j[6],y=j[7],k=j[8],S=j[9],
L=j[10],I=j[11],T=n-32,W=e?u&255:p>>>24,H,G,C,te;if(e){let U=s^h,V=o^d,A=i^p;H=Y[U>>>8&255]^J[V>>>16&255]^X[A>>>24]^m,G=z[U&255]^Y[V>>>8&255]^J[A>>>16&255]^g,C=z[V&255]^Y[A>>>8&255]^X[U>>>24]^w,te=z[A&
255]^J[U>>>16&255]^X[V>>>24]^y}else{let U=r^u,V=s^h,A=o^d;H=z[U&255]^Y[V>>>8&255]^J[A>>>16&255]^m,G=z[V&255]^Y[A>>>8&255]^X[U>>>24]^g,C=z[A&255]^J[U>>>16&255]^X[V>>>24]^w,te=Y[U>>>8&255]^J[V>>>16&255]^
X[A>>>24]^y}let Q=0;for(;Q<l;){let U=f&255,V=256-U<<2,A=Q+V<l?Q+V:l,P,q,$;if(e){let Ke=f^u;P=G^X[Ke>>>24],q=C^J[Ke>>>16&255],$=te^Y[Ke>>>8&255]}else{let Ke=St(f)^p;P=G^J[Ke>>>16&255],q=C^Y[Ke>>>8&255],
$=te^z[Ke&255]}let oe=Y[P>>>8&255]^J[q>>>16&255]^X[$>>>24]^k,ue=z[P&255]^Y[q>>>8&255]^J[$>>>16&255]^S,ce=z[q&255]^Y[$>>>8&255]^X[P>>>24]^L,Oe=z[$&255]^J[P>>>16&255]^X[q>>>24]^I;s1(H,oe,ue,ce,Oe,U,W,e,
a,c,Q,A,T);let Be=A-Q>>>2,st=f+Be>>>0;if(!t&&!e&&st<f){let Ke=St(o)+1>>>0;if(o=St(Ke),Ke===0){let Dt=St(s)+1>>>0;s=St(Dt),Dt===0&&(r=St(St(r)+1>>>0))}let Ze=r^u,Ge=s^h,at=o^d;H=z[Ze&255]^Y[Ge>>>8&255]^
J[at>>>16&255]^m,G=z[Ge&255]^Y[at>>>8&255]^X[Ze>>>24]^g,C=z[at&255]^J[Ze>>>16&255]^X[Ge>>>24]^w,te=Y[Ze>>>8&255]^J[Ge>>>16&255]^X[at>>>24]^y}f=st,Q=A}e?r=f:i=St(f),fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i}var Wg=1073741824;
function Gg(n,e,t,r,s,o,i,a,c){let l=a.length,f=l-l%Hh;if(f>0)if(nr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>Wg?Wg:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),m=new Int32Array(
c.buffer,c.byteOffset+u,d);$g(n,e,t,r,s,o,i,p,m,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<d;p++,m+=4)Ii[p]=xr(a,m);$g(n,e,t,
r,s,o,i,Ii,Ii,d),r=fe[0],s=fe[1],o=fe[2],i=fe[3];for(let p=0,m=u;p<d;p++,m+=4)qt(c,m,Ii[p]);u+=h}}finally{Ii.fill(0)}if(f<l){Lo(r,s,o,i,n);try{qt(To,0,fe[0]),qt(To,4,fe[1]),qt(To,8,fe[2]),qt(To,12,fe[3]);
for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^To[h]}finally{To.fill(0)}}fe[0]=r,fe[1]=s,fe[2]=o,fe[3]=i}function o1(n,e,t,r){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;r?Ph(n,c,l,i,a):Ph(n,i,a,c,l)}var qc=(n,e,t)=>r=>{if(!Number.isSafeInteger(r)||e>r||r>t){let s="["+e+".."+t+"]";throw new Error(""+n+": expected value in range "+s+", got "+r)}},zg=Fc({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,r,...s){Ci(s,!0);let o=16,i=qc("AAD",0,2**36),a=qc("plaintext",0,2**36),c=qc("nonce",12,12),l=qc("ciphertext",16,2**36+16);Lt(e,void 0,"aes key"),Vg(e),c(t.length),r!==void 0&&
i(r.length);let f=xr(t,0),u=xr(t,4),h=xr(t,8);function d(){let m=Kg(e,j),g=new Uint8Array(e.length);try{Lo(0,f,u,h,m);let w=fe[0],y=fe[1];Lo(1,f,u,h,m);let k=fe[0],S=fe[1],L=-(w&1),I=w>>>1|y<<31,T=y>>>
1|k<<31,W=k>>>1|S<<31,H=S>>>1^3774873600&L;for(let G=0,C=2;G<g.length;G+=8,C++)Lo(C,f,u,h,m),qt(g,G,fe[0]),qt(g,G+4,fe[1]);return Kg(g,j),{tw:m,h0:H,h1:W,h2:T,h3:I}}finally{g.fill(0)}}function p(m,g,w,y,k,S){
let L=r?r.length:0,I=Ug(g,w,y,k,S.length+L);try{r&&L&&Nh(I,r,!0),S.length&&Nh(I,S,!0),o1(I,L,S.length,!0);let T=Dg();Lo(T[3]^f,T[2]^u,T[1]^h,T[0]&2147483647,m)}finally{Fg(I)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:y,h1:k,h2:S,h3:L}=d(),I=new Uint8Array(g+o);p(w,y,k,S,L,m);let T=fe[0],W=fe[1],H=fe[2],G=fe[3];return qt(I,g,T),qt(I,g+4,W),qt(I,g+8,H),qt(I,g+12,G),Gg(w,!0,!0,T,W,H,G|2147483648,
m,I.subarray(0,g)),I}finally{j.fill(0),fe.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:y,h0:k,h1:S,h2:L,h3:I}=d(),T=new Uint8Array(g.length);if(Gg(y,!0,!0,xr(w,0),
xr(w,4),xr(w,8),xr(w,12)|2147483648,g,T),p(y,k,S,L,I,T),qt(Co,0,fe[0]),qt(Co,4,fe[1]),qt(Co,8,fe[2]),qt(Co,12,fe[3]),!Dc(w,Co))throw Ri(T),new Error("invalid polyval tag");return T}finally{j.fill(0),fe.
fill(0),Co.fill(0)}}}});var Dh=200,i1=2048,$c=20,_i=E({stream:Fr(8),next:F,time:R});function vr(...n){let e=n.flat().sort((r,s)=>Number(r.next-s.next)||r.time-s.time);return[...new Map(e.map(r=>[r.stream,r])).values()].sort(
(r,s)=>s.time-r.time||(r.stream<s.stream?-1:1)).slice(0,i1)}function Io(n){return n.slice(0,16)}function Fh(n,e){let t=vr(e,n).slice(0,Dh);return t.every(r=>n.includes(r))?null:t}function Xg(n){let e=new Uint8Array(
Dh*$c);for(let[t,r]of n.entries())e.set(re(_i,r),t*$c);return e}function Yg(n){return Array.from({length:Dh},(t,r)=>Le(_i,n.subarray(r*$c,(r+1)*$c))).filter(({next:t})=>t>0n)}function Jg(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var Wc=n=>n?`"${n}" `:"";function _o(n,e=""){if(typeof n!="number")throw new TypeError(Wc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(Wc(e)+"expected integer >= 0, got "+n);return n}function Zg(n,e=""){if(typeof n!="boolean")throw new TypeError(Wc(e)+"expected boolean, got type="+typeof n);return n}function Bi(n,e,t=""){if(Jg(n)&&(e===void 0||n.length===e))return n;e!==void 0&&_o(
e,"length");let r=Jg(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=Wc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function jh(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function Qg(n,e){Bi(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function qh(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}function e0(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function a1(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function t0(n,e){return a1((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}var n0=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var c1=n=>n/2**32|0,l1=n=>n>>>0;function r0(n,e,t,r){let s=c1(t),o=l1(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var Gc=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){_o(e,"blockLen"),_o(t,"outputLen"),_o(r,"padOffset"),Zg(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=qh(this.buffer)}update(e){jh(this),Bi(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=qh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
jh(this),Qg(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),r0(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Kh(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var $h=Kh(new Uint32Array(8),Math.sqrt,-1516613119);var s0=Kh(new Int32Array(64),Math.cbrt,-366505483),Vc=new Int32Array(new ArrayBuffer(64)),Wh=!1;function f1(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var u1=new Int32Array(8);function o0(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+s0[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+s0[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function h1(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),o0(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)f1(i,a,o[a>>>2]);return i}function d1(n,e,t,r){let s=!Wh,o=s?Vc:new Int32Array(16),i=s?u1:new Int32Array(8);s&&(Wh=!0);try{return h1(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Wh=!1)}}function p1(n,e){let t=n.outputLen;return e0(n,119,(r,s)=>d1(r,s,e,t))}var Gh=class extends Gc{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)Vc[r]=e.getInt32(t,!1);o0(this.S,Vc)}roundClean(){for(let e=0;e<16;e++)Vc[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Vh=class extends Gh{constructor(){super(
32,$h)}};var i0=p1(t0(()=>new Vh,n0(1)),$h);var m1=n=>n[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function a0(n){for(let e=0;e<n.length;e++){let t=n.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=n.length)return!1;let r=n.charCodeAt(++e);if(r<56320||
r>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function g1(n){if(typeof n!="string")throw new TypeError("invalid mnemonic type: "+typeof n);if(!a0(n))throw new TypeError("expected well-\
formed Unicode string");return n.normalize("NFKD")}function w1(n){let e=g1(n),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function c0(n){
if(Bi(n),![16,20,24,28,32].includes(n.length))throw new RangeError("invalid entropy length")}var l0=n=>{let e=8-n.length/4;return i0(n)[0]>>e<<e};function f0(n){if(!Array.isArray(n)||n.length!==2048||typeof n[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");n.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!a0(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function y1(n,e){f0(e);let t=new Uint8Array(
n.length+1);t.set(n),t[n.length]=l0(n);let r=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,r.push(e[s>>>o&2047]),s&=(1<<o)-1);return r}function x1(n,e){f0(e);let t=n.length/3*4,r=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of n){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,r[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(r[i]=s<<8-o);let a=r.subarray(0,t);if(r[t]!==
l0(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function zh(n,e){let{words:t}=w1(n),r=x1(t,e);return c0(r),r}function u0(n,e){return c0(n),y1(n,e).join(m1(e)?"\u3000":" ")}function h0(n,e){
try{zh(n,e)}catch{return!1}return!0}var Ms=Object.freeze(`abandon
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
`));var Bo=12,v1=4,b1=/\u00ad|\u200c|\u200d|\u2060/g;function zc(n){return(n.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function p0(n){return Ms.find(e=>e===n||n.length>=v1&&e.startsWith(n))}function k1(n){
return n.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>zc(t).length>0&&zc(t).every(p0)).join(`
`)}function d0(n){return n.map((e,t)=>t===Bo-1&&Ms[Ms.indexOf(e)^1]||e)}var No=class extends Error{name="PhraseError"},rr=class n{isBound;#e;constructor(e,t){this.isBound=t,this.#e=Ve(e)}static random(e){
return new n(so(16).map((t,r)=>r<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace(b1,""),r=zc(t).length,s=r>Bo?k1(t):t,o=zc(s);if(o.length!==Bo)throw new No(`a recovery phras\
e has ${Bo} words, and this has ${r}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===Bo&&a.length===Bo?a:o).map((l,f)=>{let u=p0(l);if(!u)throw new No(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?d0(c):c).join(" "),u=h0(f,Ms)&&new n(zh(f,Ms),l);if(u&&!(l&&u.isAdded))return u}throw new No(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=u0(Ce(this.#e),Ms);return this.isBound?d0(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new gt(v.recoverySeed(this.#e))}namer(){return new gt(v.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=v.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:r}=gg(e,this.recovery().public,this.namer().public);return[new gt(mr+r),t]}signing(e){return new gt(v.signingSeed([this.#e,e]))}};var S1=E({binding:fi,namer:_(b),home:_(ie(Ae,Ee))}),m0=yn(E({first:b,signing:b,certificate:_(xn),end:Nn(qa,S1)}),({end:[n,e],...t})=>({...t,escrow:n,bound:e??null}),({escrow:n,bound:e,...t})=>({...t,end:[
n,e??void 0]})),Xh=n=>n.exportSeed().slice(-64),E1={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},Se=class extends Error{failure;name="KeyError";constructor(e){super(E1[e]),this.failure=e}};function Xc(n){return zg(
Ce(v.sealingKey(Xh(n))),new Uint8Array(12))}function g0(n,e,t){return{number:e,bytes:Xc(t).encrypt(re(Bu,n))}}function w0({bytes:n},e){try{return[Le(Bu,Xc(e).decrypt(n))]}catch{return[]}}var Jt=class n{phrase;#e;#t;first;public;certificate;constructor(e,t,r=new gt(
(e.bound?mr:"")+e.first)){this.phrase=t,this.#e=e,this.first=r,this.#t=e.signing===e.first?this.first:new gt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return n.
restore(rr.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(mr))return new n(Le(m0,Ce(t)),null);let[r,s]=[new gt(t),t.slice(-64)];return new n({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,r)}static restore(e,t){let r=e.recovery(),s=t?.notes.flatMap(l=>w0(l,r)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new gt(s.value),null]:e.first();if(!o)
throw new Se(t?"NoAccount":"NeedsHome");let a=n.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new Se("NoAccount");
let c=t?.residence;if(c&&!Bt(r.public,v.residence({...c,user:o.public}),c.signature))throw new Se("NoAccount");return a}static of(e,t,r,s){let[o,i,a]=[e.public,t.recovery(),r===0?e:t.signing(r)],c={recovery:i.
public,appointment:e.sign(v.appointment([o,i.public])),number:r,key:a.public,signature:i.sign(v.certificate({user:o,number:r,key:a.public}))},l=t.isAdded?g0({kind:"First",value:e.exportSeed()},null,i):
null;return new n({first:Xh(e),signing:Xh(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,r]=[this.homeProof(e,le),e?null:this.#n()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:r?.exportSeed()??null,home:s};return new n({...this.#e,bound:o},this.phrase,this.first)}#n(){let e=this.#e.bound?.namer;return e?new gt(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:r}=this.#e;if(!r)return null;let[{binding:s},o]=[r,r.home&&r.home[0].server===e?.server?r.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#n();if(i)return{binding:s,home:e,signature:i.sign(v.homeProof([e,e?le:t]))};if(!o)throw new Se("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new Se(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(v.residence({user:this.public,serial:e,home:t}))}}export(){return Ve(re(m0,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(mr))throw new Se("OtherRecovery");return n.of(this.first,rr.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new Se("OtherPhrase");
return new n(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new Se("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Se("Exhausted");return n.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&v.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let r=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return r?{kind:"Appointing",value:r}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:r}=this.#e;if(!t)return null;let s=e.map(o=>g0(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:r?[r,...s]:s,markers:null,gap:null,residence:null}}sealMarkers(e){return Xc(this.#t).encrypt(Xg(e))}openMarkers(e){try{return Yg(Xc(this.#t).decrypt(e))}catch{return[]}}open(e){return e.notes.flatMap(
t=>{let r=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return r?w0(t,r):[]})}};var Jh=n=>Object.freeze(n());function O1(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}function x0(n){if(!O1(
n))throw new TypeError("Uint8Array expected")}function Yc(n,e){if(typeof e!="string")throw new TypeError(`${n}: string expected`);return!0}function v0(n,e="number"){if(typeof n!="number")throw new TypeError(`${e}: expected number, got ${typeof n}`);
if(!Number.isSafeInteger(n))throw new RangeError(`${e}: expected safe integer, got ${n}`)}function A1(...n){let e=o=>o,t=(o,i)=>a=>o(i(a)),r=n.map(o=>o.encode).reduceRight(t,e),s=n.map(o=>o.decode).reduce(t,e);return{encode:r,decode:s}}function b0(...n){return A1(...n)}var M1=(()=>{let n=[];for(let e=0;e<40;e++)n.push(2**e);return n})();var y0=(()=>{try{let n=new TextDecoder;return n.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?n:void 0}catch{return}})(),Yh=8192;function R1(n){let e=n.length;if(y0!==void 0&&e>=12)return y0.decode(
n);if(e<=Yh)return String.fromCharCode.apply(null,n);let t="";for(let r=0;r<e;r+=Yh)t+=String.fromCharCode.apply(null,n.subarray(r,r+Yh));return t}function k0(n){if(v0(n),n<=0||n>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=M1[n]-1;return{encode:t=>{x0(t);let r=t.length,s=new Uint8Array(Math.ceil(r*8/n)),o=0,i=0,a=0;for(let c=0;c<r;)for(c+2<r?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=n,s[a++]=o>>i&e,!(i<n););return i>0&&(s[a]=o<<n-i&e),s},decode:t=>{let r=t.length,s=new Uint8Array(Math.floor(r*n/8)),o=0,i=0,a=0;for(let c=0;c<r;c++)for(o=(o<<
n|t[c])&65535,i+=n;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=n)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function S0(n,e){let t=n.length;if(t>128)
throw new Error("alphabet: max 128 letters");let r=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=n.charCodeAt(o);if(n.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");r[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=r[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return R1(i)},decode:o=>{Yc("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${n}`);
a[c]=f}return a}}}function T1(n,e="="){return v0(n),Yc("padding",e),{encode(t){for(;t.length*n%8;)t+=e;return t},decode(t){Yc("decode",t);let r=t.length;if(r*n%8)throw new Error("padding: invalid leng\
th");for(;r>0&&t[r-1]===e;r--)if((r-1)*n%8===0)throw new Error("padding: excess padding");return t.slice(0,r)}}}var C1=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",L1=/[\t\n\f\r ]/,I1=(n,e)=>{Yc("base64",n);let t=e?"base64url":"base64";if(n.length>0&&L1.test(n))throw new Error(
"invalid base64");return Uint8Array.fromBase64(n,{alphabet:t,lastChunkHandling:"strict"})},_1=Jh(()=>b0(k0(6),S0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),T1(6)));var Zh=Jh(()=>C1?{encode(n){return x0(n),n.toBase64()},decode(n){return I1(n,!1)}}:_1);var Po=Jh(()=>b0(k0(6),S0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var B1=E({group:b,tenure:R,hints:M(Ae),invites:M(ie(b,b))}),N1=E({user:B,until:R,proofs:M(E({stream:b,invite:B,proof:Ee}),O.entries)}),P1=E({group:b,tenure:R,hints:M(Ae),last:_(b),web:_(pe),pass:N1}),
E0=ie(pt,B1),H1=[1,2,3,4],O0=ie(pt,P1),Ni="guildhall:",A0=4,U1={Scheme:`this is not an invite: an invite starts with "${Ni}"`,Damaged:"this invite is cut short or mistyped: copy it again",Version:"thi\
s invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},br=class extends Error{failure;name="LinkError";constructor(e){super(U1[e]),this.failure=e}};function Qh(n){
return Po.encode(Rt(n,Ce(v.link(n)).subarray(0,A0)))}function Jc(n){let{last:e=null,web:t=null,pass:r}=n;if(r)return Ni+Qh(re(O0,[4,{...n,last:e,web:t,pass:r}]));let s=e?[re(b,e),...t===null?[]:[re(pe,
t)]]:[];return Ni+Qh(Rt(re(E0,[1+s.length,n]),...s))}function Dn(n){if(!ot(n,O.pasteBytes))throw new br("TooLarge");let e=n.split(new RegExp(Ni,"i"));if(e.length<2)throw new br("Scheme");for(let t of e.
slice(1).reverse()){let r=D1(t);if(r)return r}throw new br("Damaged")}function D1(n){let e=n.replace(/[^\w-]/g,""),r=Po.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),
s=r.subarray(0,-A0);if(s.length>0&&!H1.includes(s[0]??0)&&Qh(s)===e)throw new br("Version");let o=F1(r);if(!o||!(Ni+e).startsWith(Jc(o)))return null;if(o.hints.length>O.hints||!o.hints.every(fn)||o.invites.
length>O.entries)throw new br("TooLarge");if(!ot(o.web??"",O.addressBytes))throw new br("TooLarge");return o}function F1(n){try{let e=new wn(n);if(n[0]===4)return{...O0.read(e)[1],invites:[]};let[t,r]=E0.
read(e),s=t===1?null:b.read(e);return{...r,last:s,web:t<3?null:pe.read(e),pass:null}}catch{return null}}function j1(n){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(n)??[];return!e||n.length>O.addressBytes||Number(
t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function fn({addresses:n}){return n.length>=1&&n.length<=O.addresses&&n.every(j1)}var q1=7168;function Ho(n){return n.kind==="Loss"&&n.value.order===null}function Rs(n){return n.kind==="Loss"&&n.value.order?.value.overrules||null}function kr(n){return n.kind==="Loss"&&n.value.order?.
value.settles||null}function Ts({group:n,lastStrong:e},t){return{version:jr,group:n,after:e,server:t,overrules:null,settles:null}}function ed(n,e){let t=n?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return n?.overrules??{owner:n?.settles?.owner??e.owner,owner_key:t}}function M0(n,e){if(x(e.kind!=="Genesis"&&e.kind!=="Later","Chain.Link"),e.kind==="Handoff")return K1(n,e);if(e.kind==="Loss")return W1(
n,e);if(e.kind==="Amendment")return G1(n,e);let[{change:t,witness:r},{provisions:s,current:o}]=[e,n],{owner:i}=t.value,a=()=>Nt(s.owner_key,v.ownerChange,t)&&Bt(o.key,v.witness(t),r);return{named:t.value,
holds:a,owner:i,provisions:{...s,owner_key:i}}}function K1({provisions:n,tenures:e,current:t},{succession:r,release:s}){let{order:o,key:i}=r.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Lin\
k");let l=()=>Nt(n.owner_key,v.order,o)&&Nt(a,v.succession,r)&&Bt(t.key,v.release(r),s),f=n.standby===a?null:n.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,
provisions:{...n,standby:f}}}function $1({records:n},e){let t=null;for(let r of n){if(r.kind==="Loss"&&t===e)return!0;let s=r.kind==="Amendment"?r.amendment.value.change:null;s?.kind==="Standby"&&(t=s.
value)}return t===e}function W1(n,e){let{group:t,last:r,provisions:s,tenures:o,current:i}=n,{tenure:a,server:c,key:l,number:f,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:m},{overrules:g,
settles:w}]=[ed(h?.value,n),{...h?.value}],y=f>i.loss&&f<=n.records.length+q1;if(x(a===o.length&&y&&!(g&&w),"Chain.Link"),h){let T=v.lossOrder(Ts(n,c)),W=d!==null||$1(n,c)||o.some(H=>H.server===c);x(W&&
v.lossOrder({...h.value,overrules:null,settles:null})===T,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:jr,group:t,previous:r,tenure:a,server:c},S=()=>Nt(
c,v.loss,e)&&(!h||Nt(m,v.lossOrder,h))&&(d===null||Bt(i.key,v.entrustment(k),d)),L={server:c,key:l,loss:f,copied:u},I=s.has_standing_order&&(g?.has_standing_order??w?.keeps_standing_order??!0);return{
named:e.value,holds:S,begins:L,owner:p,provisions:{owner_key:m,has_standing_order:I,standby:null}}}function G1({provisions:n,current:e},{amendment:t,consent:r,witness:s}){let{change:o}=t.value,i=o.kind===
"Standby"?o.value:null;x(i===null==(r===null),"Chain.Link");let a=()=>Nt(n.owner_key,v.amendment,t)&&Bt(e.key,v.amendmentWitness([t,r]),s)&&(i===null||r===null||Bt(i,v.consent(t),r));if(o.kind==="Late\
r")return{named:t.value,holds:a,provisions:n};let c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...n,[c]:o.value}}}function Sr(n){return n.flatMap(e=>e.kind==="Genesis"?v.charter(e.charter.value):e.kind==="Handoff"?v.order(e.succession.value.order.value):e.kind==="Owner"?v.ownerChange(e.change.value):e.kind==="Ame\
ndment"?v.amendment(e.amendment.value):e.kind==="Loss"&&e.value.order?v.lossOrder(e.value.order.value):[])}function Zc(n){if(n.kind==="Genesis")return[n.charter.value.owner];if(n.kind==="Owner")return[
n.change.value.owner];let e=n.kind==="Amendment"?n.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:Rs(n)?.owner_key;return t?[t]:kr(n)?.owner_keys??[]}function R0(n){return n.records.flatMap(
Zc).filter((e,t,r)=>e!==r[t-1])}function Qc(n,e){let[t,r]=[R0(n),R0(e)];return r.every((s,o)=>s===t[o])?t.slice(r.length):null}function Er(n,e){let t=n.partsFrom(e),r=t!==null&&[n,e].some(o=>o.records[t]?.
kind==="Loss"),s=Sr(e.records).at(-1);return n.provisions.owner_key===e.provisions.owner_key||r&&Qc(n,e)!==null||Sr(n.records).some(o=>o===s)}function td(n,e){let[t,r]=[n.contest(e),n.partsFrom(e)];if(t!==
"Undecided"||r===null)return t==="Longer"||t==="Wins";let s=T0(e,r)>T0(n,r);return n.provisions.owner_key===e.provisions.owner_key?s:Er(e,n)||s&&!Er(n,e)&&!L0(n,r)}function C0(n,e){return n.contest(e)===
"Undecided"&&(td(n,e)||Er(n,e))}function L0(n,e){let t;return n.records.some((r,s)=>(t=Zc(r).at(-1)??t,s>=e&&kr(r)!==null&&t===n.provisions.owner_key))}function T0(n,e){let t=n.records.slice(e).filter(
c=>!Ho(c)),r=t.findLast(c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?v.record(c):Sr([c])),o=n.tenures.findLastIndex(({record:c})=>n.hashes.indexOf(c)<e),i=new Set(n.tenures.slice(
o).map(({server:c})=>c)).size>1;return[...[Number(L0(n,e)),r,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var I0=4;function _0(n,e){let t=e.flatMap(o=>{let i=n.partsFrom(o),a=Er(o,n)&&!Er(n,o)&&Qc(o,n)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[r]=t.sort((o,i)=>i.keys.length-o.keys.length),s=r?.keys.
length?r.rival:n;return{left:V1(n,t),carried:z1(n,t,s),owner:s.owner,owner_keys:r?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Er(s,o)||o.provisions.has_standing_order)}}function V1(n,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...Sr(i).reverse(),...rd(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
U0(n)/I0))}function z1(n,e,t){let r=Math.floor(el(n)/I0);return e.flatMap(({rival:s,fork:o})=>{let i=re(M(bt),s.records.slice(o)).length<=r/e.length,a=s.records.findLastIndex(l=>i||Zc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=re(M(bt),s.records.slice(o,a+1));return c.length>r&&s.last!==t.last?[]:(r-=c.length,{shared:o,records:c})})}function B0(n,{left:e,carried:t,
owner:r,owner_keys:s},o){if(e.length>U0(n)||D0(t)>el(n))return!1;let[i,a]=[t.map(o),s.at(-1)??n.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return r===n.
owner;let[c]=i;return c?.owner===r&&Er(c,n)&&`${Qc(c,n)}`==`${s}`}function N0(n,e,t){let r=Sr(e.records).at(-1);return!!r&&n.left.includes(r)&&(P0(n,r)||Er(t(),e))}function P0({carried:n},e){let t=n.flatMap(
Pi);return Sr(t).includes(e)||rd(t).some(r=>P0(r,e))}function Pi(n){return Le(M(bt),n.records)}function nd(n,e){let t=r=>H0([r]).some(s=>Pi(s).some(o=>v.record(o)===e||t(o)));return n!==null&&(n.has(e)||
n.records.some(t))}function H0(n){return n.flatMap(e=>Rs(e)??kr(e)?.carried??[])}function el({records:n}){return O.overruledBytes-D0(H0(n))}function U0({records:n}){return O.leftOrders-rd(n).reduce((e,t)=>e+
t.left.length,0)}function D0(n){return n.reduce((e,t)=>e+t.records.length,0)}function rd(n){return n.flatMap(e=>kr(e)??[])}function F0(n){return n}var sd=2,sr=class n{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,r,s,o,i,a){this.group=e,this.records=t,this.owner=r,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=O.records,"Chain.TooLong");let[r,...s]=t;x(r?.kind==="Genesis"&&v.record(r)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=r,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===sd,standby:null};x(c===jr||u.has_standing_order,"Chain.Version");let h={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new n(e,[r],l,u,[h],h,
[e]).extend(s,[()=>Nt(l,v.charter,o)&&Bt(f,v.founding([o,i]),a)])}static merge(e,t,{skipped:r,records:s}){return x(r<=(t?.records.length??0),"Chain.Link"),t?(x(r+s.length<=O.records,"Chain.TooLong"),x(
t.fork({skipped:r,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-r),[])):n.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return n.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof De||t instanceof ft)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;
let r=e.records.slice(t-e.skipped),[s,o]=[this.records[t],r[0]],i=this.upTo(t),a=i.followedBy(r);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};
let c=re(Kr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.
records.length?"Longer":"Known";let[r,s]=[this,e].map(i=>i.records.slice(t).every(Ho));if(!r&&e.overrules(this,t))return"Wins";if(!r)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-
this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((r,s)=>r!==(e.hashes[s]??r));return t<0?null:t}get lastStrong(){return this.hashes[this.
records.map(Ho).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:r}=e,s=(o,i)=>{let a=i>=t&&kr(o);return a&&N0(a,e,()=>this.upTo(i+1))};return j0(this.records.slice(t)).some(o=>v.record(o)===
r)||this.records.some(s)}admitsOverruling(e){let t=e.records.length<=el(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===
e.has_standing_order&&(this.records.slice(e.shared).every(Ho)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,r]=[e.shared,Pi(e)];return t>0&&this.fork({skipped:t,records:r})===t?this.
upTo(t).followedBy(r):null}catch(t){if(t instanceof De||t instanceof ft)return null;throw t}}fork({skipped:e,records:t}){let r=this.hashes.slice(e,e+t.length),s=t.slice(0,r.length).findIndex((o,i)=>v.
record(o)!==r[i]);return s<0?null:e+s}upTo(e){let t=n.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((r,s)=>r.link(s,[]),t)}extend(e,t){let r=e.findIndex(o=>vh(o).some(
zn))+1||e.length,s=e.slice(0,r).reduce((o,i)=>{let a=Rs(i);x(!a||o.admitsOverruling(a),"Chain.Link");let c=kr(i);return x(!c||B0(o,c,l=>o.carriedRival(l)),"Chain.Link"),o.link(i,t)},this);return x(t.every(
o=>o()),"Chain.Signature"),En(e.slice(0,r).flatMap(vh)),s}link(e,t){let{named:r,holds:s,begins:o,owner:i=this.owner,provisions:a}=M0(this,e);x(r.group===this.group&&r.previous===this.last,"Chain.Link"),
x(r.version===jr,"Chain.Version"),t.push(s);let c=v.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,f=o?[...this.tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new n(this.group,u,i,a,f,l,h)}};function j0(n){return n.flatMap(t=>Rs(t)??[]).map(Pi).flatMap(t=>[...t,...j0(t)])}function tl(n){let{hint:e,name:t,web:r}=n.value;return fn(e)&&ot(t,O.
labelBytes)&&ot(r??"",O.addressBytes)&&Nt(e.server,v.card,n)?n:null}var Hi={request:500,tail:2e3},Cs=[3e4,6e4],od=[6e4,12e4],Zr=5e3,rl=[1500,2e3],sl=6e4,id=5e3,ol=5e3;function Fn(n){return 2e3<<Math.min(n,3)}function ad(n,e=Zr){return Math.min(20*2**Math.max(n-1,0),e)}
function cd(n,e){return Math.floor(n*e/65536)}var nl=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,r){this.now=e,this.random=t,this.group=r}decide(e){this.decisions.push([this.group,e])}hasCome(e){
return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+cd(t-e,this.random)}afterBackoff(e,t){let r=ad(e,t),s=Math.max(r-Zr*4/5,0);return this.after([s,r-s])}};var ld=2**31-1;function It(n,e){return Rn(new Promise(()=>{}),n,e).then(()=>{})}function Rn(n,e,t){return new Promise((r,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(r),Math.min(Math.max(e,0),ld),null);t.addEventListener("abort",i),n.then(o(r),o(s)),t.aborted&&i()})}async function ut(n,e,t){t.throwIfAborted();let r=new AbortController;try{
return await Rn(Promise.race(n(r.signal)),e,t)}finally{r.abort()}}function K(){return new AbortController().signal}function Ls(n,e){return ad(n,e)*Math.random()}function il(n,e){return It(Ls(n,3e4),e).
catch(()=>{})}async function al(n,e,t){for(let r=-1/0;n()>r;){r=n();for(let s of[r-performance.now(),e(),0])n()<=r&&await It(s,t)}}var fd={first:350,margin:100,page:1e4},Is=O.statusPeriodMs*1.5,cl=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?fd.page-Is:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,fd.margin):fd.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:r,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(r*7+t)/8,variation:(s*3+Math.
abs(r-t))/4}}},ll=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,r,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=r.address,this.byteBefore=e.
lastBytes.get(r.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...r,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:r,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+O.firstStatusMs)},[l,f]=[0,!1];try{let u=Pg(e.call({...t,connected:c}),d=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||r?.(d)}),h=async(d,p,m)=>{let g=performance.now()+d+Is-O.statusPeriodMs,w=()=>Math.max(g,this.heardAt+Is),y=async S=>{for(let L=-1;L!==l;await m(S))
await ut(I=>[al(w,()=>o.timeoutMs(),I),p(I)],1/0,S),L=l},k=await ut(S=>[u.next(),y(S)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw Ro(d.value);if(f=!s?.(d,i)&&d.kind!=="Status",f)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new nt(i,u,l>0)}}};var q0={bytesPerSecond:16e3,mostSeconds:4},X1=256,Uo=class extends Error{},fl=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let r=t.filter(a=>a.server===
e),s=[...new Set(r.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=X1&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ui(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ui=class n{transport;server;addresses;isCrowded;path=new cl;order=[];preferred=0;constructor(e,t,r,s=!1){this.transport=e,this.server=t,this.addresses=r,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...r];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new n(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let r=t.wanted?[re(ie(pt,ct),[cc,re(Lm,t.wanted)])]:[],s=Rt(Uint8Array.of(ai),re(Tm,e),...r),o=new Set,i=async c=>{for(let l=performance.now()+K0(s);;l=performance.now())await this.untilSilent(o,()=>l+
Is,t,c),t.silent?.()},a=async c=>{let l=({address:f})=>(this.transport.inLineUntil?.(this.server,f)??0)>0;for(;;)await It(2*O.statusPeriodMs,c),[...o].some(l)&&t.inLine?.()};try{return await ut(l=>[this.
ask(s,o,t,l),i(l),a(l)],1/0,t.signal)}finally{for(let c of o)c.own.abort(),t.isErrand&&c.heardAt<0&&this.avoid(c.address)}}async ask(e,t,r,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[
this,r],f=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(y=>!f.has(y)&&![...t].some(({address:k})=>k===y)),m;if(p!==void 0){let y=((o.
rtt?O.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!l||a==="history"?Is:y-o.timeoutMs(),S=performance.now()+K0(e)+k,L=new ll(o,this.transport,{server:i,address:p,lane:a,body:e},
r,S);t.add(L),m=L}else if(t.size>0)f.clear(),m={dueAt:performance.now()+Ls(++h,2*O.statusPeriodMs),isLate:!1};else throw new se([...f.values()]);let g=y=>this.untilSilent(t,()=>m.dueAt,r,y),w=await ut(
y=>[...[...t].map(k=>k.outcome.then(()=>k)),g(y)],1/0,s);if(w){let y=await w.outcome;if(t.delete(w),!(y instanceof nt))return this.win(y,t);this.avoid(w.address),f.set(w.address,y);let k=y.cause instanceof
Ao&&t.size===0;if(c&&y.wasHeard||k||y.cause instanceof Bc)throw new se([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:r},s){let o=({address:a,heardAt:c})=>Math.
max(c+Is,this.transport.inLineUntil?.(this.server,a)??0);return al(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(r),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:r,
address:s,isLate:o,heardAt:i}of t){r.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new Uo);this.disconnect([s])}return e}};function K0({length:n}){return Math.min(Math.floor(n/
q0.bytesPerSecond),q0.mostSeconds)*1e3}function ul(n){if(n.kind==="Problem")throw Ro(n.value);return n}async function un(n,e,t,r){let s="Silent",o=()=>{s="Waiting"};try{return await ut(a=>[n({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new nt(`${r?.addresses}`,"no answer")]}}catch(i){let a=i instanceof se?i.errors:[new nt(`${r?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>it(l,"Busy")||it(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Di=E({commits:Ot,messages:Ot});function Do(n){return{...n,isLeft:!0}}function jn(n){return{commits:n,messages:n}}function W0(n,e,t,r,s){let o=i=>s.reduce((a,{position:c})=>de(c)===de(a)?c+1n:a,i);
switch(e){case"Full":return{commits:r,messages:rt(r,n.messages)};case"Messages":return{commits:n.commits<n.messages?n.commits:o(t),messages:r};case"Heads":{let i=o(n.commits);return{commits:i,messages:rt(
i,o(n.messages))}}}}function G0(n,e){return e&&n!=="Full"?"Messages":"Full"}function V0(n,e,t,r){return r?t<e.messages&&!(n.commits<=t&&t<n.messages):t<e.commits}function ud({commits:n,messages:e},t){
return{commits:qe(n,t),messages:qe(e,t)}}function hd({commits:n,messages:e},t){return{commits:rt(n,t),messages:rt(e,t)}}function _s(n,e,t=e){return n&&{...n,...ud({...n,commits:qe(n.commits,t)},e)}}function z0(n,e){
return n&&{...n,commits:e.renumbered(n.commits),messages:e.renumbered(n.messages)}}function dd(n,e,t){return $0(e,n)?t:$0(t,n)||Y1(e,n)?e:J1(e,t)}function $0(n,e){return n?.commits===e?.commits&&n?.messages===
e?.messages&&n?.isLeft===e?.isLeft}function Y1(n,e){return!n||!e?e!==void 0&&!e.isLeft:n.commits<e.commits||n.messages<e.messages}function J1(n,e){if(!n||!e)return n??e;let t={commits:rt(n.commits,e.commits),
messages:rt(n.messages,e.messages)};return[n,e].some(r=>r.isLeft&&r.messages===t.messages)?Do(t):t}function qe(n,e){return n<e?n:e}function rt(n,e){return n>e?n:e}var X0=32,Z1=200n,Or=2n**64n-1n,Fi=E({stream:b,position:F,id:b,tenure:R}),hl=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:r,isOwn:s})=>s&&r===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:r})=>r!==e.id);this.streams.set(e.stream,[...t,e].sort((r,s)=>Number(r.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:r}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===r&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-O.entries))}remove(e,t){let r=this.
of(e).filter(s=>!t(s));if(r.length>0)this.streams.set(e,r);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Or&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,r){return this.of(e).filter(({position:s})=>t<=s&&s<r)}oldestWindow(e,t,r){
let s=this.within(e,t,r).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Z1);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var Y0=4096,Q1=E({record:b,position:F}),pd=E({losses:M(F),base:F}),md=({losses:n,base:e})=>new Vr(n,e),Z0=E({numberings:M(ie(b,pd)),aside:M(ie(Q1,Fi))});function Q0(n,e){return(n.current.loss>0||e.current.
loss>0)&&!e.continues(n.current.record)}var dl=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??Vr.PLAIN}setAside(e,t){for(let r of t){let s=e.tenures[r.tenure];s&&this.aside.
push([{record:s.record,position:Ie(s,r.position)},r])}this.aside=this.aside.slice(-Y0)}follow(e,t,r){let s=this.aside.filter(([o,i])=>i.stream===t&&e2(o,e,r));return s.length>0&&(this.aside=this.aside.
filter(o=>!s.includes(o))),{survivors:s.map(([,o])=>o),rewind:this.renumber(t,r)}}renumber(e,t){let r=this.numbering(e);return t.base>0n?this.numberings.set(e,t):this.numberings.delete(e),J0(r,t)}saved(){
return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:r}){let s=new Map(t.map(([c,l])=>[c,md(l)])),o={ours:new Map,theirs:new Map},i=e&&Ie(e.current,0n);for(let c of new Set(
[...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??Vr.PLAIN],u=l.base!==i&&(f.base===i||f.base>l.base),h=u?this.renumber(c,f):J0(f,l);h!==null&&o[u?"ours":"theirs"].set(c,
h)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...r.filter(([,{id:c}])=>!a.has(c))].slice(-Y0),o}};function J0(n,e){let t=n.parting(e);return t===null||e.position(t)-
t>n.base?null:qe(n.position(t),e.position(t))}function e2({record:n,position:e},t,r){return t.has(n)&&r.has(e)}var ji=5e3,t2=2e3,Fo=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,r=()=>!1){
this.user=e,this.group=t,this.isServedAfter=r}want({tenure:e,last:t=null,web:r=null}){this.web=r,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!nd(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let r=new Map([...t,...this.hints].map(s=>[gd(s),s]));this.hints=[...r.values()].slice(0,O.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let r=this.chain?.rival(e);if(!r)return this.take(this.merged(e),e.card);let s=this.chain?.contest(r.chain);if(s==="Wins")return this.take(r.chain,e.card);if(s==="Loses")throw new er;
if(this.evidence=r.evidence??this.evidence,(this.wanted&&nd(r.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(r.signer.number))return this.take(r.chain,e.card);throw this.wanted&&
e.card&&fn(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new yr(r.evidence)}merged(e){try{return sr.merge(this.group,this.chain,e)}catch(t){let r=t instanceof De&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw r&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let r=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&Q0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(r&&r.server!==o&&this.expect(0,[r]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=tl(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>gd(t)===gd(e))?this.hints:[...this.hints.slice(0,O.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
r=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,O.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:r,
certificate:t.credential},c=v.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(v.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let r of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(r);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw As(t)}searchLinks(){let e=this.user.links.to(le,[{server:le,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let r=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ul((await e.call(r,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new er}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await un(({signal:r})=>e.call(t,{signal:r}),t2,K())}async askOnce(e){let t=Math.min(ji,this.user.timeLimitMs),{errors:r}=await un(
({signal:s})=>this.ask(e,{signal:s}),t,K(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),r}};function gd({server:n,addresses:e}){return`${n}@${e}`}function jo(n,e){let{joined:t,floor:r,demoted:s,naming:o}=n;return{...n,joined:e.position(t),floor:e.position(r),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function n2(n,e){
let{origin:t}=n;return{...n,origin:t&&{...t,position:e.position(t.position)}}}function r2(n,e){let t=n.naming&&{...n.naming,position:e.position(n.naming.position)};return{...n,naming:t,created:e.position(
n.created)}}var ew={Roster:jo,Bans:(n,e)=>e.position(n),Invites:n2,Channels:r2,Timeouts:n=>n};function pl(n,e){let t=e?Zn(e.content):"Message";if(t!=="Message"&&t!=="Purge")return n;let r=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,n+1n+(r?1n<<40n:0n))}function qo(n){return BigInt.asUintN(
40,n)}function Bs(n){return qo(n)-(n>>40n)}function ml(n){return 1n<<BigInt(n)}function tw({level:n,start:e}){return e+ml(n)}function s2(n,e){let t=[];for(let r=n;r<e;){let s=0;for(;r%ml(s+1)===0n&&r+ml(s+1)<=e;)s++;t.push({level:s,start:r}),r+=
ml(s)}return t}var or=class n{peaks;static EMPTY=new n([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?tw(e):0n}root(){let e=le;for(let t of this.peaks)e=t.root??=v.treeRoot(
[e,t.hash]);return e}push(e,t=0){let r=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=r.at(-1);o?.level===s.level;o=r.at(-1))r.pop(),s={level:o.level+1,start:o.start,hash:v.treeNode([o.hash,
s.hash])};return new n([...r,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let r=s2(this.size,e);return r.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,r[i]?.level),this)}descendsFrom(e,t){
let r=this.peaks.map(tw).find(o=>o>=e.size);return(r===void 0?null:e.fill(r,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function nw(n,e,{position:t,peaks:r,...s}){let o=or.EMPTY.fill(t,r);return x(o,"Link.Peaks"),{group:n,stream:e,tree:o,...s}}function qi(n){return{stream:n.stream,position:n.tree.size-1n,id:n.previous}}
function Et(n){return{stream:n.stream,position:n.position,id:v.commit(n)}}function Tn(n,e){return n.stream===e?.stream&&n.position===e.position&&n.id===e.id}function gl(n,{header:e,peaks:t,closing:r},s){
if(n.position>=s.tree.size-1n||!Tn(Et(e),n))return!1;let o=or.EMPTY.fill(n.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(n.id),r)}function Ns(n){return n.tenure+(n.class==="Seal"?1:
0)}function rw(n,e,t,r){let{stream:s,messages:o,time:i}=e,a=v.commit(e);return{group:n,stream:s,tree:t.push(a),previous:a,roots:r,messages:o,tenure:Ns(e),time:i}}function wd(n,e,t,r){return x(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),x(v.state(r)===e.state,"Link.Roots"),rw(n,e,t,r)}function sw(n,{positions:e,subtrees:t,last:r,changes:s}){let o=e.start===n.tree.size?n.tree.fill(e.end-1n,t):
null;x(o,"Link.Peaks");let i=s.reduce(iw,n.roots);return r.kind==="Id"?{...n,tree:o.push(r.value),previous:r.value,roots:i}:(x(r.value.time>=n.time,"Link.Time"),wd(n.group,r.value,o,i))}function ow(n,e){
x(e.time>=n.time,"Link.Time");let{group:t,stream:r,tree:s}=n,o=e.kind!=="Withheld";x(!o||gr(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Zn(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>ne(
r)&&(h==="Citation"||h==="Extensions");x(i!=="Message"||a.every(c),"Link.Roots");let l=i2(n.roots,a),f=o?zt(t,r,e.entry):le,u={stream:r,position:s.size,previous:n.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:n.tenure,time:e.time,class:i,messages:pl(n.messages,o?e.entry:null),state:v.state(l),author:o?Ct(e.entry):e.author,entry:o?v.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:rw(t,u,s,l)}}var o2=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions","Timeouts","Preview"];function i2(n,e){let t=n,r=-1;for(let s of e){let o=o2.
indexOf(s.kind),i=iw(t,s);x(o>r&&v.state(i)!==v.state(t),"Link.Roots"),[t,r]=[i,o]}return x(t.citation>=n.citation&&t.members<ao,"Link.Roots"),t}function iw(n,e){switch(e.kind){case"Settings":return{...n,
settings:e.value};case"Roster":return{...n,roster:e.root,members:e.members};case"Bans":return{...n,bans:e.value};case"Invites":return{...n,invites:e.value};case"Channels":return{...n,channels:e.value};case"\
Citation":return{...n,citation:e.value};case"Extensions":return{...n,extensions:e.value};case"Timeouts":return{...n,timeouts:e.value};case"Preview":return{...n,preview:e.value}}}function wl(n,e,t=v.statement){let r=n.tenures[e.value.tenure];return x(r,"Tenure"),x(e.value.group===n.group&&Nt(r.key,t,e),"Signature"),e}function yl(n,e){let t=n.tenures[e.value.tenure]?.key,r=t&&e.
value.heads.length>1&&Nt(t,v.flatStatement,e);return wl(n,e,r?v.flatStatement:v.statement)}function hn(n,e,t){x(t.value.tenure===n.current.number,"Tenure");let r=wl(n,t);return x(r.value.request===e,"\
OtherRequest"),En(Ec(r.value)),r}var a2=5;function aw(n,{tenure:e,time:t,signature:r},s){let o={group:n.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===n.current.
number&&Math.abs(t-s)<=a2&&Nt(n.current.key,v.statement,{value:o,signature:r})}function cw(n,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:r})=>r==="Joined")?!1:(hn(n,v.ask(e),t.
value),!0)}function lw(n,e,t){x(t.kind==="Verdicts","Shape");let r=hn(n,v.submit(e),t.value),s=Mt(r);x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.kind==="Refused")
return dr(c.value);x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===Cg(n.group,i),"Receipt"),x(l.class===Zn(i.entry.content)&&l.author===Ct(i.entry),"Receipt"),x(!uw(l)||
i.entry.content.kind==="Decline","Receipt");let f=n.tenures[l.tenure];return x(f,"Receipt"),{...Et(l),position:Ie(f,l.position)}});return{statement:r,results:o}}function Qr(n,e,t){x(t.kind==="Verdicts",
"Shape");let r=hn(n,v.ask(e),t.value),[{heads:s},o]=[r.value,Mt(r)];return x(s.length===0&&o.length===1,"Shape"),{statement:r,verdict:o[0]}}function xl(n,e,t){let{statement:r,verdict:s}=Qr(n,e,t);return x(
s?.kind==="Refused"||s?.kind==="Handoff","Shape"),{statement:r,verdict:s}}function vl(n,e,t){x(t.kind==="Verdicts","Shape");let r=hn(n,v.ask(e),t.value);return x(Mt(r).length===0,"Shape"),{statement:r}}
function yd(n,e=[]){return{kind:"Check",held:v.heldHeads(n.map(({id:t})=>t).sort()),channels:e.toSorted()}}function fw(n,e,t,r){x(r.kind==="Verdicts","Shape");let s=hn(n,v.ask(e),r.value),[{heads:o},i,
{operation:a}]=[s.value,Mt(s),e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.held===yd(t).held,"Shape"),{statement:s,
heads:t})}function uw({state:n}){return n===le}function Ki({verdicts:n}){return n.flatMap(e=>e.kind==="Committed"&&!uw(e.value)?[e.value]:[])}function Cn({value:n}){return[...n.heads,...Ki(n).map(e=>Et(
e))]}function hw(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Qr(n,e,t)];x(r.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,r.from+BigInt(O.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
r.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function dw(n,e,t){x(t.kind==="Verdicts","Shape");let r=hn(n,v.ask(e),t.value),[{heads:s},o]=[r.value,Mt(r)];x(e.operation.kind==="Preview"&&o.length===1&&o[0]?.kind==="Preview","Shape");let{header:i,
texts:a,...c}=o[0].value;x(s.length===1&&Tn(Et(i),s[0])&&i.stream===e.group,"Head"),x(i.tenure+ +(i.class==="Seal")===n.current.number,"Tenure");let l=([h,d])=>d?Tc(h,d):[h,null],f=v.preview([l(a[0]),
l(a[1])]),u=a.every(([,h])=>h?.kind!=="Hash");return x(u&&rh({...c,preview:f})===i.state,"Settings"),{statement:r,name:a[0][0],topic:a[1][0],members:c.members}}function xd({reader:n,requester:e},t){return[...n.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function $i(n,e,t){let{directory:r,reader:s}=n,o=r.chain?.rival(e),i=o&&r.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void r.learn(e);if(r.evidence=o.evidence,!t)return;let a=o.evidence?xd(n,o.signer.number):[];r.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new ze(o.evidence)}var Ps=120;function Wi({kind:n}){return n==="Message"?n:["Ban","Kick","Purge","Retract","Revoke"].includes(n)?"Removal":"Other"}function bl(n){return Wi(n)!=="Removal"&&!["Join","Accept","SetHome"].includes(
n.kind)}function kl(n){return!on(n)&&!an(n)&&n.kind!=="Create"}function Ln({content:n,annex:e}){return on(n)||n.kind==="Create"?null:e.turn}var ir=0;function pw(n,e){return n==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(n)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(n)?"Keep":n==="DeadlineTooFar"||n==="WrongTurn"?"\
Sign":"Fail"}function Sl(n){return!["DeadlinePassed","NotMember","Unsettled"].includes(n)}function mw(n,e){return e>1?"Split":n==="Length"||n==="Circles"?"Fail":"Keep"}var gw=["Lost","Doubtful","Unsee\
n","Kept"];function ww(n,e,t){return!n||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function Gi(n,e){return e!==null&&String(re(Pn,n))===String(re(Pn,e))}function yw(n,e,t){return e<=n?"Keep":t?"Sign":
"Fail"}function xw(n){let e=n.findIndex(([t,r])=>t!==n[0]?.[0]||r!==n[0][1]);return e<0?n.length:e}function vw(n,e){return(Number(n.isDiscarded)-Number(e.isDiscarded)||n.signings-e.signings||n.changes-
e.changes)>0}var c2=he({Waiting:{},Sent:{record:b,position:Ot},Refused:{refusal:ec},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Zu}}),l2=E({position:Ot,time:R,stream:b,record:b}),vd={id:pe,number:F,signings:R,
changes:R,stream:b,authorHash:b,since:Ot,lastDeadline:R,status:c2,addressed:_(_t)},bw=E({...vd,isPlain:ve,kind:Tt("Message","Removal","Other"),unanswered:_(Ot),intent:_(Pn),landings:M(l2),isMoot:ve,judged:_(
b),isTold:ve}),Hs={addressed:null,intent:null},El={...Hs,status:{kind:"Discarded"}},bd={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function Vi(n,e){let{stream:t,entry:r}=e,
s=Ct(r);return{...bd,id:n??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:r.deadline,status:{kind:n===null?"Unknown":"Waiting"},addressed:e,isPlain:n===null,kind:Wi(r.content)}}
var es=({isPlain:n,id:e})=>`${Number(n)}${e}`,ht=({status:n})=>n.kind==="Waiting",ts=({addressed:n})=>n?.entry.deadline??ir,ns=n=>ts(n)!==ir,Ar=n=>Ht(n)?.kind==="Create";function Ht({addressed:n,intent:e}){
return n&&(e??n.entry.content)}function dn({addressed:n}){return n!==null&&Zn(n.entry.content)==="Purge"}function Us({status:n,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(n.kind)&&
!e&&!t}function Ol(n){let e=Ht(n);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function qn({addressed:n}){
return{unanswered:null,addressed:!n||n.entry.deadline===ir?n:{...n,entry:{...n.entry,deadline:ir}}}}function Al({addressed:n}){if(n?.entry.content.kind!=="Join")return{...Hs,isMoot:!0};let[{stream:e,entry:t},
r]=[n,n.entry.content];if(!r.profile.name)return{};let s={...r,profile:{...r.profile,name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,
content:s,annex:o,deadline:ir}}}}function Ml({status:n},{position:e,stream:t,record:r}){return n.kind==="Discarded"?{}:{status:{kind:"Sent",record:r,position:e},stream:t,isTold:!1}}function zi(n,e){let{
position:t,stream:r,record:s}=e;return n.some(o=>o.position===t&&o.stream===r&&o.record===s)?n:[...n,e].sort((o,i)=>Number(o.position-i.position))}function kw(n,e){let t=({status:a,signings:c,changes:l})=>({
isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[r,s]=vw(t(n),t(e))?[n,e]:[e,n],o={...r,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(zi,o.landings),isMoot:o.
isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...Hs}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,ts(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.
isTold].join();return i(o)===i(n)?n:o}var Sw=n=>ns(n)||n.landings.length>0;function f2({streams:n},e){return n.find(({state:t})=>t.head.stream===e)}function u2({storedMember:n,numbering:e},t){return n.floor<=e.index(t)}var Rl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:r,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(Sw);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await r.probe(K());if(await this.parts.erasures.readUnfollowed(a),i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;
for(let c of e.due())this.takeUp(c);for(let[c,l]of e.queues()){let f=l.filter(Sw);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof
se)throw u;i.failures.push(u)}}return i}takeUp(e){let{record:t,fates:r,user:s}=this.parts.requester,o=r.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,r.judging(dn(e)||!s.asksBeforeRepeating&&Ht(e)?"W\
aiting":o))}hasMetLoss(e){let{chain:t,fates:r,user:s}=this.parts.requester,o=e.addressed&&e.unanswered!==null&&ns(e)?Ln(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&o!==null&&
o!==t?.epoch&&!r.isJudged(e)}async search(e,t,r,s){let{reader:o,requester:i}=this.parts,a=f2(r,e)??await this.parts.erasures.readChannel(e,r);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"F\
rom",start:0n,count:0},K())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.latest(f);if(!u||!ht(u)||u.signings!==f.signings)continue;let h=Ht(u);if(u.isMoot||!h){c.change(
u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknown"));continue}let d=an(h)?0:ts(u),p=yw(d,r.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(
u,p==="Sign"?qn(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let r=Ht(e)?.kind;return dn(e)&&e.judged?!0:t?e.unanswered===null||u2(t,e.unanswered):r==="Join"||r==="Accept"?!0:r==="Create"?!e.
isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,r){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.
filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let y=this.searched.get(m);return y?.breaks===r&&y.stream===e?y.next:qe(g,(w&&i.retractedBy(w.entry)?.unanswered)??g)},u=l.
map(f).reduce(qe),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(ts)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,K(),{ofMessages:p}))if(this.
parts.erasures.noteCommits(r,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)this.
searched.set(m,{breaks:r,stream:e,next:u})}};var rs=2n**64n-1n;function wt(n){return{kind:"Before",end:rs,count:n}}function Ew(n){return{kind:"MessagesBefore",start:0n,end:rs,count:n}}function Ds({kind:n}){return n==="From"||n==="MessagesFrom"}function Xi({
kind:n}){return n==="MessagesFrom"||n==="MessagesBefore"}function Ow({kind:n}){return n==="MessagesBefore"}function kd(n,e){let t="start"in n?{...n,start:e(n.start)}:n;return"end"in t?{...t,end:e(t.end)}:
t}function Fs(n,e,t){let r=a=>a<e?e:a>t?t:a,[s,o]=[kd(n,r),BigInt(Math.min(n.count,O.slots))];if(s.kind==="From")return{start:s.start,end:r(s.start+o)};if(s.kind==="Before")return{start:r(s.end-o),end:s.
end};let i=Ds(n)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function Aw(n,e,t){let r=Math.min(n.count,O.slots);return e-t>=r+O.pageOthers?0:Math.max(r-t,0)}var h2=8,Sd=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function Mw({reader:n},e,t){let r=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;r.length>0;){let s=r.splice(0,h2),o=await Promise.all(s.map(i=>n.read(
e,{kind:"From",start:i,count:1},K()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&Eg(a))throw new Sd(i)}}async function Tl(n,e,t){let[r,s]=[
n.requester.losses.numbering(e),[]];for(let o of t)for(let i of r.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await d2(n,e,i.start)||s.push(i);return s}async function d2({reader:n},e,t){let{page:[
r],state:s,member:o}=await n.read(e,{kind:"From",start:t,count:1},K());if(r?.position!==t)return t<o.floor;if(!r.entry?.annex.covers.some(Boolean))return!1;let{author:i}=r.entry;return(await n.members(
e,[i],K())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===r.index)}function Yi({reader:n,requester:e},t){let r=n.heads.get(t),s=r&&e.chain?.tenures[r.tenure];return s?Ie(s,r.position):0n}async function Ed(n,e,t,r){let[{record:s,fates:o},i]=[n.requester,Ht(e)];if(!e.addressed||
!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<n.user.key.keys.number&&e.landings.length>0&&(i.kind==="Invite"||i.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let l=p2(n,e)??await m2(n,e.stream,{...e.addressed.entry,deadline:t,content:i});if(r!==n.requester.breaks)return;if("kind"in l)return s.change(e,{...o.judging("Lost"),status:l,
isTold:l.kind==="Lost"});let[f,u]=[Rw(n,e.stream,l),Ar(e)?0n:Yi(n,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Ct(f.entry),intent:l.content===i||Gi(l.content,i)?null:i,since:e.signings>
0||e.isPlain?qe(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function p2({reader:n,requester:e,directory:t},{isPlain:r,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return r||n.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:n.heads.has(t.group)?"NoAccess":"NotMember"}}function Rw({user:{key:n},directory:{group:e}},t,r){let s={...r,annex:{
...r.annex,signer:n.signerOf(r.content,t===e)}},o=s.content.kind==="Create"?wr(e,s):t;return{stream:o,entry:{...s,signature:n.sign(zt(e,o,s))}}}async function m2(n,e,t){let{requester:r,reader:s}=n,[{chain:o,
record:i},a]=[r,r.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ie(o.current,0n),[{content:l,salt:f},u]=[t,kl(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await Tl(
n,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===void 0)return{kind:"\
Lost"};l={...l,position:h}}else if(on(l)){let h=await r.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??-1))return{kind:"Los\
t"};u=h}else if(l.kind==="Create"&&e!==n.directory.group)u=o?.current.number??null;else if(an(l)){let{state:h}=await s.read(e,wt(0),K());f=f.slice(0,16)+Lc(h.tip.tree.size).slice(16)}return{...t,content:l,
salt:f,annex:{...t.annex,turn:u}}}function Tw(n,{addressed:e,landings:t},r){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,n.requester];if(r==="StaleChain"&&o.content.kind==="Create")return o.
annex.turn!==i?.current.number;if(r==="StaleChain")return Ln(o)!==null&&Ln(o)!==i?.epoch;if(r==="WrongKey")return t.length>0&&Rw(n,s,o).entry.signature!==o.signature;let[{content:c},l]=[o,a.numbering(
s)];return r!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!Gi(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var g2=49152,w2=4,y2=5,Ll=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Rl(e)}async rounds(e){let t;for(let[r,s]=[e.work(),0];r>0;r=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<r?0:s+1,s>y2)throw new se([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:r},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(Cl(e,s).flat().filter(ns));if(await r.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Cl(e,s).map(l=>Cw(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:w2},c)),await r.persist(),s.failures.length>
0)throw s.failures[0];if(e.held().length>0)throw new cn;return a}async signFronts(e,t){let{requester:r,reader:s}=this.parts,o=a=>t.hasSnapshot||Ar(a)||s.heads.has(a.stream);(!r.time.isKnown||![...e.queues().
values()].flat().every(o))&&await s.probe(K());let i=r.deadline();for(let a of Cl(e,t))try{for(let c of a.filter(l=>!ns(l)))await Ed(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.
push(c)}for(let a of Cl(e,t).flat().filter(ns))r.record.change(a,{unanswered:a.unanswered??Yi(this.parts,a.stream)})}async send(e,t){let[{requester:r,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.
makeRoomForReceipt(o.stream,K(),performance.now());let i=e.flatMap(({addressed:c})=>c??[]),a;try{a=await r.submit(i,{signal:K()},!0)}catch(c){if(!(c instanceof kt))throw c;let l=mw(c.quota.kind,e.length);
if(l==="Keep")throw c;return l==="Fail"&&r.record.change(o,{status:{kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l=="string"?await this.noteRefusal(
e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:de(l.position)});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,r){let[{record:s},o]=[
this.parts.requester,pw(t,Tw(this.parts,e,t))];o==="Renew"?(await Ed(this.parts,e,ts(e),r),this.parts.hastenOutbox()):o==="Sign"?s.change(e,{...qn(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):
o==="Fail"&&s.change(e,{...t==="NotMember"?{}:qn(e),status:{kind:"Refused",refusal:t}})}};function Cw(n,e){let t=n.findIndex(r=>!e(r));return n.slice(0,t<0?void 0:t)}function Cl(n,{searched:e}){let t=r=>[
ts(r),r.addressed&&ns(r)?Ln(r.addressed.entry):null];return[...n.queues().values()].map(r=>{let s=0;return Cw(r.slice(0,Math.min(xw(r.map(t)),O.entries)),o=>{let i=s<g2;return s+=Ol(o),i&&!o.isMoot&&(o.
landings.length===0||e.has(o.authorHash))})})}var x2=32,v2=32;function Ad({tenures:n}){return n.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var Lw=E({edition:R,loss:R,start:F,dates:M(ie(F,R)),rises:M(ie(F,Di))}),Od=n=>Ie({loss:n},0n),js=class n{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:r,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,r,[...s],[...o]]}noteDelivery(e,t){this.start=qe(this.start,e);let r=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[r];s?.[0]!==e&&(s?.[1]===t&&sn(s[0])===sn(e)?this.dates[r]=[e,t]:this.dates.splice(r+1,0,[e,t]),this.dates.length>x2&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([r,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return sn(i)===sn(r)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:r}){let s=([a,c])=>a-e||c.commits-t||c.messages-r;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:r}]);let[o,i]=this.rises;o&&i&&this.rises.length>v2&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([r])=>r<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}hasMet({start:e,end:t}){return this.dates.some(([r])=>e<=r&&r<t)}settleShown(e,t){let r=[{start:0n,end:t.position(0n)},{start:Od(e+1),end:Od(sn(this.dates.at(-1)?.[0]??
0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],r}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),r=t(this.loss)?
this.loss:0,s=([c,l])=>t(sn(c))&&e.every(([f,u])=>f<=Math.max(sn(c),r)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+
1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:Od(sn(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new n(e):this;this.start=qe(this.start,
e.start);for(let r of e.dates)this.noteDelivery(...r);for(let r of e.rises)this.noteRise(...r);return this}};var b2=1024,qs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[r,s]of[...t.left,...t.cursors])this.set(r,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[r]=this.left.keys();if(r&&this.left.size>b2)for(let s of[this.left,this.trails])
s.delete(r)}rewind(e,t,r){this.set(e,_s(this.progress(e),t,r))}mergeTrails(e){for(let[t,r]of e)this.trails.set(t,this.trails.get(t)?.merged(r)??new js(r))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},Md=class extends qs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(r=>{let s=r.
get(e)??new js({loss:this.loss,start:t});return r.set(e,s),s})}noteDelivery(e,t){for(let r of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)r.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:r}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
_s(this.progress(s),t.position):this.progress(s);r.set(s,dd(o,r.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,r){super.rewind(e,t,r),this.bases.has(e)&&this.bases.set(e,_s(this.bases.get(e),t,r))}},
Ko=class{kept=new qs;released=new qs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Md(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new qs,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,Do(t))}rewind(e,t,r=t){this.rewinds.set(e,_s(this.rewinds.get(e),t,r)??{commits:r,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,r)}renumber(e,t){for(let r of[this.kept,this.released,this.session])r?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let r=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,Do(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:_s(o,
a),l=i===void 0?c:_s(c,i.messages,i.commits);for(let f of r)f.set(s,dd(void 0,f.progress(s),l))}for(let s of r)s.mergeTrails(e.trails)}release(){this.released=new qs(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function Iw({invites:n,pass:e}){return e?e.proofs.map(({stream:t})=>t):n.map(([t])=>t)}function Rd({group:n,invites:e,pass:t},r){if(t&&t.user!==r)throw new D("PassInvalid");return t?t.proofs.map(({stream:s,
invite:o,proof:i})=>[s,{invite:o,proof:i,pass:t.until}]):e.map(([s,o])=>{let i=new gt(o);return[s,{invite:i.public,proof:i.sign(v.admission({group:n,stream:s,user:r})),pass:null}]})}function _w(n,{recovery:e,appointment:t,number:r,key:s,signature:o}){return[[n,v.appointment([n,e]),t],[e,v.certificate({user:n,number:r,key:s}),o]]}function Bw({author:n,content:e,annex:{signer:t},signature:r},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?_w(n,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?_w(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,v.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??n,s,r],...a.filter(c)]}var k2={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked",Previewed:"previewed"};function Il(n,e){let{content:t,version:r}=e;if(t.
kind==="Create")return{...n,guarded:r>=lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...n,[k2[o]]:i}}return n.heir&&(t.kind==="PassOwnership"||Qn(e)===n.heir)?
{...n,heir:null}:n}function Nw(n){if(n.kind==="Channel")return n.value.kind!=="Archive";if(n.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(n.
kind);let{kind:e,value:t}=n.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Td(n){return n.kind!=="Purge"?n.kind==="Set"&&n.value.kind==="RetentionS":n.ranges.reduce((e,{start:t,end:r})=>e+
de(r)-de(t),0n)>O.purgePositions}function _l(n){return n.kind!=="Set"?["SetRole","PassOwnership","KeepInvite"].includes(n.kind):n.value.kind==="Rule"&&["Guarded","Heir","Closed","Previewed"].includes(
n.value.value.kind)}function Pw(n,e,t){return n.closed&&Nw(e)?"GroupClosed":n.locked&&t==="Member"&&Nw(e)?"Locked":n.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":n.guarded&&t!=="Owner"&&Td(e)?
"Guarded":null}function Hw({content:{kind:n},annex:e}){return n==="Message"||["Join","SetName","SetProfile"].includes(n)&&e.covers[0]?.kind==="Salt"}var Bl=n=>[`Owner ${n}`,`Moderator ${n}`];function Nl({author:n,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Td(e)?`Eraser ${n}`:_l(e)?`Owner ${n}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${n}`:null}function Fw(n,e){if(!e?.startsWith("Eraser"))return n.has(e);let t=r=>n.has(e.replace("Eraser",r));return t("Owner")||t("Moderator")&&n.has("Unguarded")}function jw({author:n,content:e}){
if(e.kind==="Create")return e.history==="Full"?Bl(n):[...Bl(n),"Floor"];if(e.kind==="PassOwnership")return Bl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:an(e)?["Floor"]:[]}function Uw({
author:n,content:e}){let t=`Moderator ${n}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${n}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${n}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function S2(n,{joined:e,joined_at:t}){return jw(n).includes("Floor")&&Lg(n)<e&&n.deadline<=t+O.deadlineS}function qw({group:n,
records:[e]},t){let r=e?.kind==="Genesis"?e.charter.value.salt:"";return _c(t===n?r:t)}function Dw(n,e,t,r){let[{group:s,records:o,tenures:i},a]=[n,e!==n.group&&!ne(e)],c=qw(n,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(Bl));if(ne(e))for(let p of r??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,Uw(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?wr(s,p)===e:m===i[0]?.owner:Fw(f,Nl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=Uw(p),g=m?[m[0]]:jw(p);x(g.length>0&&d(p),"Warrant");for(let y of g)f.add(y);let w=p.content.kind==="PassOwnership"?p.content.user:
Qn(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,r].some(y=>y?.has(`Gone ${w}`))}return f}function E2(n,e,t){if(ne(n)){let r=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return r<
0?t.length:r}return e?Math.max(0,t.findIndex(({content:r})=>r.kind==="Create")):0}function Kw(n,e,t,r,s){let[o,i]=[e!==n.group&&!ne(e),qw(n,e)],c=(!o||i!==null||t?.floor===0n?r:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[Nl(h)]:[]);if(t?.floor&&i==="Full"&&x(s.some(h=>S2(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=E2(e,o&&i!==null,s),f=l>0||ne(e)?Dw(n,
n.group,s.slice(0,l)):void 0,u=Dw(n,e,s.slice(l),f);return x(c.every(h=>Fw(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?n.group:e,entry:h}))}function Pl({stream:n,index:e,id:t}){return{stream:n,position:e,id:t}}function*Cd(n,e){for(let t=0;t<e&&n.left>0;t++){let r=n.left>=2?n.number(2):Number.POSITIVE_INFINITY;if(r>n.left)return yield null;
yield n.take(r)}}function $w(n){return n.kind!=="Withheld"&&n.changes[0]?.kind==="Settings"}function Ld({entry:n},e){x(n?.content.kind!=="Expire"||n.content.retention_s===e.retention_s,"Entry")}function Id({
entry:n,index:e},{losses:t}){if(n?.content.kind!=="Missing")return;let r=t.find(s=>de(s)+1n===e);x(r!==void 0&&n.content.ranges.every(({end:s})=>s<=r),"Entry")}var ss=class{chain;signed=[];proofs=[];isOwedASlot=!1;isBeyond=!1;constructor(e){
this.chain=e}checkUnderstood(){if(this.isBeyond)throw new ft}skip(e,t,r,s=!1){x(r!=="Full"&&!this.isOwedASlot,"Skipped");let o=sw(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),
x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,o.messages],c=r==="Heads"||s&&Bs(a)===Bs(i),l=a===i||c&&qo(a)>qo(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,r=O.slots){
return this.linkEach(e,[...Cd(new wn(t),r+1)],r)}linkEach(e,t,r){x(t.length>=1&&t.length<=r,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Le(dm,i);x(!(this.isOwedASlot&&$w(a)),"Skipped"),this.isOwedASlot=
!1;let c=ow(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="With\
held"&&a.changes.some(({kind:S})=>S==="Roster"),w=l.class!=="Message"&&l.class!=="Purge"&&!$w(a),y={stream:h,position:Ie(u,d),index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind===
"Withheld")return{...y,entry:null,purge:Ie(u,0n)+a.purge};let{content:k}=a.entry;if(k.kind==="Loss"){let S=u.copied!==null&&u.number>f.number;x(S&&k.first_lost===Ie(f,d),"Tenure")}return this.isBeyond||=
So(a.entry).some(zn),this.isBeyond||this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),Object.assign(y,{entry:a.entry,purge:a.kind==="Full"?null:Ie(u,0n)+a.purge})});return{tip:s,
commits:o}}checkEntry(e,t){let{content:r}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Xn&&e.version<=lo,"Malformed"),x(_g(s,e,t),"Entry"),r.kind==="Loss"&&r.owner&&x(t.stream===s&&r.owner.user===
o[t.tenure]?.owner,"Entry"),x(!Oi(r)||e.author===o[t.tenure]?.key,"Author"),r.kind!=="Seal")return;let i=o[t.tenure+1];x(r.position===t.position&&r.previous===t.previous,"Seal"),x(!i||r.server===i.server&&
i.copied===null,"Seal")}walk(e,{span:t,skips:r},s=!1){let[o,i]=[[],new wn(t.slots)],a=nw(this.chain.group,e,t.opening);for(let l of Cd(new wn(r),1/0)){x(l,"Malformed");let f=Le(Ju,l),u=Math.min(Number(
f.positions.start-a.tree.size),O.slots+1),h=this.linkEach(a,[...Cd(i,u)],O.slots-o.length);o.push(...h.commits),a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),O.slots-o.length);return{
tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,r=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(e.stream,{span:t,skips:r},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),this.
checkUnderstood(),i}single(e,t){let[r,...s]=this.span(e,t);return x(r&&s.length===0,"Shape"),r}justify(e,t,r,s){x(r.purges.length<=s.length,"Shape");let o=r.purges.map(u=>this.single(e,u));_d(s,o);for(let u of[
...s,...o])Id(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&Ld(u,t);let[i,a]=[r.span.opening.position,s.at(-1)?.index??0n],c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let h=s[s.findIndex(({
index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,h)=>Number(
u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,r,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of Kw(this.chain,e,t,r,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:zt(o,i,a)}),
l.kind==="Join"&&this.proofs.push([l.invite,v.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,t=this.signed.flatMap(({entry:r,digest:s})=>Bw(r,s,e));return x(await Sc([...t,
...this.proofs]),"Author"),F0}};function _d(n,e=[]){let t=new Map([...n,...e].map(r=>[r.index,r]));for(let r of n){if(r.purge===null)continue;let s=t.get(r.purge-(r.position-r.index));x(s&&Vw(s,r),"Wi\
thheld")}}function Ww(n){let e=({header:t,entry:r},s)=>{let o=n[s-1];return o&&pl(o.header.messages,r)!==t.messages};return n.filter(e).at(-1)}function Gw(n){let e=n.filter(({header:t})=>t.class==="Pu\
rge");return n.map(t=>{let r=t.entry&&e.find(s=>Hl(s,t));return r?{...t,entry:null,purge:r.position}:t})}function Mr({entry:n},e){return n?.content.kind==="Add"?n.content.user===e?n.author:null:n?.content.
kind==="Loss"?n.content.owner?.is_admitted&&n.content.owner.user===e?n.author:null:n?.author===e&&["Create","Join","Accept"].includes(n.content.kind)?e:null}function Hl(n,e){return e.header.class==="M\
essage"&&Vw(n,e)}function Vw(n,e){let{entry:t}=n,{position:r,header:s}=e;if(!t||n.stream!==e.stream||n.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===r&&v.author(
[t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=r&&r<a);case"Expire":return s.class!=="Message"?!1:r<o.before&&Math.min(s.time+o.retention_s,2**
32-1)<=n.header.time;default:return!1}}var Rr=class n{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>dn(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let r=s=>!s.isPlain&&Ar(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>es(s)===es(e)||!e.isPlain&&r(s))}work(){return this.requester.fates.settle(),this.items().filter(ht).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:r}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):r.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new n(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=r=>e&&e.number<r.number&&r.addressed&&bl(r.addressed.entry.content);return this.items().filter(r=>ht(r)&&t(r))}queues(){let{fates:e}=this.requester;e.settle();let[t,r,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(ht))this.of!=="Erasures"&&!i.isPlain&&!Ar(i)&&r.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var Bd=1024,O2=168*3600,A2=E({erasedAt:R,position:F}),zw=M(ie(b,E({texts:M(ie(b,A2)),numbering:pd,next:_(F)}))),Ul=class{streams=new Map;add(e,t,r,s){let o=this.watch(e,t).texts;for(let[i,a]of r)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let r=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,r),r}erasureOf(e,{stream:t,position:r,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===r||o.content.kind!=="Message"&&(gr(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:r,salt_hash:v.
salt(o.salt)}:{kind:"Purge",ranges:[{start:r,end:r+1n}]}}searchStart(e,t){let r=this.streams.get(e),s=[...r?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!r||s.length===0)return null;
let o=r.numbering.parting(t),i=[o===null?null:t.position(o),r.next].filter(a=>a!==null);return(i.length>0?i:s).reduce(qe)}noteSearch(e,t,r){Object.assign(this.streams.get(e)??{},{numbering:t,next:r})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:r,numbering:s,next:o}]of e){let i=md(s),a=this.watch(t,i);for(let[c,l]of r)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=rt(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let r=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=Bd||r-a>O2)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function Xw(n,e){return n.find(Ct(e.entry))??n.push(Vi(null,e))}var Nd=n=>n.isPlain&&n.landings.length===0,Yw=({addressed:n},{entry:e})=>n?.entry.signature===e.signature;function Jw(n,e,t){let r=Xw(n,
e);if(!Nd(r)||r.unanswered!==null&&Yw(r,e))return!1;let[s,o]=[e.entry.deadline,r.signings+1];return n.change(r,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Dl(n,e.entry),
!0}function Dl(n,e){let t=n.retractedBy(e);t&&n.change(t,Al(t))}function Zw(n,e,t){let r=n.find(Ct(e.entry));r&&Nd(r)&&Yw(r,e)&&Sl(t)&&n.change(r,{...Hs,status:{kind:"Refused",refusal:t},unanswered:null})}
function Ji(n,e,t){Qw(n,Xw(n,e),t),jl(n,e.stream,e.entry.content)}function Qw(n,e,t){let r=zi(e.landings,t),s=Nd(e)?t.position:qe(e.since,t.position);r!==e.landings&&n.change(e,{...Ml(e,t),landings:r,
since:s,unanswered:null})}function ey(n,e,t,{streams:r,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=r.find(({state:c})=>c.head.stream===i)?.member;a&&Ji(n,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),n.trim()}}function ty(n,e,t,{stream:r,position:s,header:o,entry:i}){let a=!i||i.author===e?n.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&Qw(n,
a,{position:s,time:o.time,stream:r,record:c.record}),a&&(!i||gr(i))&&n.change(n.latest(a)??a,Al(a)),i&&jl(n,r,i.content),i?.author===e&&Dl(n,i)}function ny(n,e,t){return n.all().some(r=>r.stream===e.stream&&
Fl(Ht(r),t))?!1:(n.push({...Vi(null,e),status:{kind:"Waiting"},since:t}),!0)}function Fl(n,e){return n?n.kind==="Purge"||n.kind==="Missing"?n.ranges.some(({start:t,end:r})=>t<=e&&e<r):n.kind==="Retrac\
t"?n.position===e:n.kind==="Expire"&&e<n.before:!1}function jl(n,e,t){Zn(t)==="Purge"&&ql(n,e,(r,{kind:s})=>Fl(t,r)&&(s==="Message"||Si(t,de(r))))}function ry(n,e){ql(n,e,(t,{addressed:r})=>r!==null&&
Hw(r.entry))}function ql(n,e,t){n.changeAll(r=>r.addressed!==null&&(r.kind==="Message"||r.addressed.entry.annex.covers.some(Boolean))&&r.landings.some(o=>o.stream===e&&t(o.position,r))&&Al(r))}var M2=16n,R2=8,T2=2e3,Kl=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new Rr(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review(e){let{erased:t,chain:r,breaks:s}=this.parts.requester;if(t.trim(e.statement.value.time),!r?.current.loss&&s===
0)return;let o=[...e.streams,...await this.readUnfollowed(e).catch(()=>[])];for(let{state:i,member:a}of o)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of o)await this.
search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}async readUnfollowed(e){let[{erased:t,fates:r,losses:s},o]=[this.parts.requester,[]],i=t.saved().flatMap(([a])=>t.searchStart(a,s.numbering(a))===
null?[]:a);for(let a of new Set([...r.inDoubt(),...i])){let c=e.streams.every(({state:l})=>l.head.stream!==a)&&await this.readChannel(a,e);c&&o.push(c)}return o}async readChannel(e,{streams:t}){if(!(!ne(
e)||t.length===0))return this.parts.reader.read(e,wt(0),K()).catch(r=>{if(!(r instanceof D&&r.refusal==="NoAccess"))throw r})}revive(e,t){let{fates:r,record:s}=this.parts.requester,o=r.thwarted(e).filter(
i=>t!=="Member"||Ht(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){let{erased:r,breaks:s}=this.parts.requester,[o,i]=[r.searchStart(
e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,K(),{ofMessages:!0}))this.noteCommits(s,a);r.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{
requester:r,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=r,l=f=>{ty(i,c,e===r.breaks?r.chain:null,f);let[{stream:u,position:h,entry:d},p]=[f,a.erasureOf(c,f)];return p?ny(i,Oo(s.key,o.
group,u,p,ir),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):Mr(f,c)!==null&&this.revive(u,"Member")};return t.filter(l).length>0}noteRetracted({stream:e,entry:{author:t,
content:r}}){r.kind==="Retract"&&this.noteErased(e,[[v.author([t,r.salt_hash]),r.position]])}noteErased(e,t){let{erased:r,losses:s,time:o}=this.parts.requester;r.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){
for(let{stream:r,entry:{content:s}}of e.filter((o,i)=>typeof t[i]=="object")){if(s.kind!=="Purge")continue;let[o,i]=[C2(s.ranges).values(),new AbortController],a=async()=>{for(let c of o)for(let{end:l,
count:f}=c;f>0&&c.start<l;){let u={kind:"MessagesBefore",start:c.start,end:l,count:f},{page:h}=await this.parts.reader.read(r,u,i.signal),d=h.filter(({header:p,position:m})=>p.class==="Message"&&Fl(s,
m));this.noteErased(r,d.map(({header:p,position:m})=>[p.author,m])),[l,f]=[h[0]?.position??0n,f-h.length]}};await Rn(Promise.allSettled(Array.from({length:R2},a)),T2,K()),i.abort()}}};function C2(n){let e=[];
for(let{start:r,end:s}of n){let o=e.at(-1);o&&r-o.end<M2?o.end=s:e.push({start:r,end:s})}let t=Bd;return e.reverse().map(r=>{let s=Math.min(Number(r.end-r.start),t);return t-=s,{...r,count:s}})}var L2=3;function $l(n,e){return((Number.parseInt(n.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+n.slice(8,16)}var Wl=n=>$l(n,1),sy=n=>n.survivors({start:0n,end:rs}).map(({start:e})=>sn(e));function Zi(n,e){
return n.find(({stream:t})=>t===e)?.next??0n}function oy(n,e){return[...sy(e).map(t=>$l(n,t+2)),Io(n),Wl(n)]}function Gl(n,e,t,r){let o=(e.base>0n?e.survivors({start:0n,end:t+1n}).slice(-L2):[]).map(({
start:i,end:a})=>({stream:$l(n,sn(i)+2),next:a,time:r}));return[{stream:Io(n),next:t+1n,time:r},...o]}function Vl(n,e,t){let[r,s]=[Zi(n,Io(e)),sy(t)];return s.includes(sn(r))?r:s.map(o=>Zi(n,$l(e,o+2))).
reduce(rt,0n)||r}function iy(n,e,t,r){return{start:n.position(rt(n.index(e),t+1n)),end:n.position(r)}}function ay(n){return rt(Bs(n.messages)-BigInt(n.class==="Message"),0n)}function cy(n,e,{start:t,end:r},s){
return Math.max(Number(n)-e.filter(o=>t<=o&&o<r&&s.has(o)).length,0)}function ly(n,e,t){let{statement:r,verdict:s}=Qr(n,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(fn),"Shape"),{statement:r,verdict:s}}function fy(n,e,t){let[{operation:r},
{statement:s,verdict:o}]=[e,Qr(n,e,t)];return x(r.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&r.attempt===null,"Shape"),{statement:s,verdict:o}}function I2(n){if(!(n instanceof se&&Ft(n.errors).some(e=>it(e,"Unavailable"))))throw n;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function dt(n,e,t,r){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await n.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,I2);if(f.kind===t)return f;if(o=f.kind==="Problem"?Ro(f.value):new De("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await It(Math.min(f.value.retry_after_ms,Zr)+Ls(l),c)}},a=await ut(c=>[i(c)],r,K());if(a)return a;throw o instanceof _e||o instanceof An?o:new se([new nt(n.addresses.
join(),o)])}var _2=8;async function zl(n,e,t){for(let r=0n,s=1;;s++)try{return void await dt(n,e(r),"Done",t)}catch(o){if(!(o instanceof _e&&o.problem.kind==="Overtaken"&&s<_2))throw o;r=o.problem.place}}var Pd=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${O.records} records, so its server and its owner can no longer change`)}};function Kt({user:n},e){return n.links.
to(e.server,[e])}function Ks({directory:n}){if(!n.authority)throw new se([]);return n.authority}async function In({directory:n}){return n.chain??n.locate()}async function Zt(n){let{requester:e,directory:t}=n,
{value:r,hangUp:s}=await e.ask({kind:"Homes"},ly,{signal:K()});s();let{homes:o,last:i}=r.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=r;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Kn(n,Ks(n))),{chain:a,homes:o}}async function Kn({user:n,directory:e},t,r){let s=r??{kind:"Chain",group:e.group,...e.held};return e.learn((await dt(t,s,"Chain",n.timeLimitMs)).value,t.server)}function Tr({
key:n},e){if(e.owner!==n.public)throw new D("NotAllowed");return e}function $t(n,e){let{first:t,phrase:r}=n.key;if(Tr(n,e).provisions.owner_key===t.public)return t;if(!r)throw new Se("NeedsPhrase");return r.
recovery()}function uy({key:n},e){return n.credential&&{certificate:n.credential,signature:n.sign(e)}}function Xl({key:n},e){if(!n.certificate)return null;if(!n.phrase)throw new Se("NeedsPhrase");return{
certificate:n.certificate,signature:n.phrase.recovery().sign(e)}}async function Cr(n,e){let{key:t}=n.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Se("Needs\
Phrase");let r=await $s(n,e,{kind:"OwnerKey",value:t.certificate.recovery});return r.current.record===e.current.record?r:e}function Lr({group:n,last:e,records:t}){if(t.length>=O.records)throw new Pd;return{
version:jr,group:n,previous:e}}async function $s(n,e,t,r){let s=$t(n.user,e).signed(v.amendment,{...Lr(e),change:t}),o=r?{kind:"Appoint",amendment:s,hint:r}:{kind:"Amend",value:s},i=await Kn(n,Ks(n),o);
return i.last!==e.last&&await Ws(n),i}async function Ws({directory:n},e=n.sourceLinks()){let t=r=>n.show(r);await Promise.all(e.filter(({server:r})=>r!==n.chain?.current.server).map(t))}var B2=2e3;async function Qi(n){let{user:e,directory:t}=n,[r,s]=[e.key.certificate?.recovery,t.authority];if(!r||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===r)return;let o=await Kn(n,s);
if(o.provisions.owner_key!==e.key.public)return;if((await $s(n,o,{kind:"OwnerKey",value:r})).provisions.owner_key===e.key.public)throw new D("StaleChain")}async function hy(n,{streams:[e]}){!e||!n.user.
key.certificate||(e.member.keys.recovery===null&&await n.requester.presentKey({signal:K()}),e.member.role==="Owner"&&await Qi(n))}async function dy(n,e){n.user.key.certificate&&await ut(()=>[hy(n,e).catch(
()=>{})],B2,K())}async function py(n,e,t){let{key:r,home:s,timeLimitMs:o}=n.user,i=await n.requester.presentKey({signal:K(),limitMs:o}).catch(f=>{if(!(f instanceof Pt&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new D("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&r.credential&&(s||r.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await hy(n,f)}catch(f){let u=f instanceof jt?f.cause:f;if(!(u instanceof Pt||u instanceof kt&&!r.isBound))
throw f}}var my=256,ea=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function gy(n){let{id:e,stream:t,authorHash:r,status:s}=n,[o,i]=[ht(n)||Us(n)?Ht(n):null,["Lost","Unknown"].includes(s.kind)&&!Us(n)],a={id:e,stream:t,authorHash:r,content:o,position:null,failure:null,
isNeedless:i};return n.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var wy=n=>[kt,Xt,cn].some(e=>n instanceof e),Yl=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new Rr(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,r){if(!ot(e,my))throw new RangeError(`an id has at most ${my} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!Eo(r))throw new RangeError("the content is beyond the protocol's limits");if(on(r)||an(r))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!ht(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=Oo(o.key,i.group,t,r,ir),f=Le(_t,re(_t,l));Dl(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,r){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:Vn(r)})}async createCircle(e,t,r="SinceJoin"){return await this.add(e,le,{kind:"Create",name:t,history:r,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof ea&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,r)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):r(new ea(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&gy(t)[0]}items(){return this.saved.all().flatMap(gy)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,r]=[this.saved.get(e),this.get(e)];if(!t||!r||r.failure&&!r.content)throw new ea(r);return r.failure&&this.saved.change(t,
{...r.failure==="Unknown"?qn(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,El),this.
hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:r}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&
ht(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||wy(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(
c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Rn(a,r.timeLimitMs,K()).finally(i))throw this.problem??new se([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,
this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.
work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let r=this.saved.all().filter(ht);this.problem=await this.round().then(()=>null,
o=>o),this.changed(),r.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await il(++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();
try{this.scope.work()>0&&await e.round(this.scope)}catch(r){let s=new Rr(this.parts.requester,"Passing");throw wy(r)&&s.queues().size>0&&await e.round(s),r}}changed(){this.isTelling||(this.isTelling=!0,
queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var N2={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Hd=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${N2[t]}`),this.position=e,this.reason=t}};async function Ud(n,e,t,r){ql(e.record,t,u=>u===r);let{page:s,member:o,state:i,numbering:a}=await n.read(t,{kind:"From",start:r,count:1}),c=e.
fates.moved(t,r,a);if(c!==void 0)return Ud(n,e,t,c);let l=u=>new Hd(r,u);if(r<o.floor){let[u]=await n.own(t,a.index(r));if(!u||a.position(u[0])!==r)throw l("BelowFloor");return{kind:"Retract",position:r,
salt_hash:u[1]}}if(s[0]?.position!==r)throw l(r>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||gr(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:r,salt_hash:v.salt(f.salt)}}function Jl(n,e,t){let[{content:r,annex:s},o]=[e,Il(n.rules,e)],[i,[a,c]]=[s.covers[0],n.namings],[l,f]=[i?{position:t,cover:i}:null,r.kind==="Set"?r.value.kind:null],u=o===n.rules?n:{...n,rules:o};switch((r.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&Si(r,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Si(r,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),r.kind){case"Create":return Dd({...u,name:r.name},{kind:"History",value:r.history},t);case"BeginChannel":return Dd(u,{kind:"History",value:r.value},t);case"Set":return Dd(u,r.value,
t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let h=[...u.losses,r.first_lost];return x(h.length<=O.records,"Settings"),{...u,format:Math.max(u.format,lt),
seal:null,losses:h}}case"Close":return{...u,closed:r.value};default:return u}}function Dd(n,e,t){switch(e.kind){case"Name":return{...n,name:e.value};case"Topic":return{...n,topic:e.value};case"History":
return{...n,full_since:e.value==="Full"?n.full_since??t:null};case"RetentionS":return{...n,retention_s:e.value};case"KeysOpen":return{...n,keys_open:e.value};case"Rule":return n;case"Later":{let r=n.extensions.
filter(({tag:o})=>o!==e.value.tag),s=e.value.value.length>0?[...r,e.value].sort((o,i)=>o.tag-i.tag):r;return x(Tu(s),"Settings"),{...n,extensions:s}}case"Key":{let r=new Map(n.keys);return e.value?r.set(
e.name,e.value):r.delete(e.name),x(bg(r),"Settings"),{...n,keys:r}}}}function yy(n,{recovery:e,number:t}){return{recovery:v.appointment([n,e]).slice(0,32),number:t}}function P2({author:n,annex:{signer:e}},t,r,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?yy(n,e.value):o;return{role:"Member",joined:t,joined_at:r,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function H2(n,e,t,r,s){let[{author:o,content:i,annex:a},
c]=[t,Qn(t)],l=(u,h)=>{let d=n.get(u);d&&n.set(u,{...d,...h(d)})};c&&n.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&n.set(i.kind==="Add"?i.user:o,P2(t,r,s,e.full_since??r));let f=a.
covers[0]?{position:r,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:yy(i.user,i.certificate),...i.
certificate.number>0&&{demoted:r,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:r}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>Xn?r:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function xy(n,e,t){let r=e;for(let{entry:o,index:i,header:a}of t)o&&(r=Jl(r,o,i),H2(n,r,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?kh(o.content):[]));for(let[o,
i]of n)i.naming&&s.has(i.naming.position)&&n.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function vy(n){let e=v.mapLeaf(Yn),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??le;let i=a=>t(s.filter(
({path:c})=>(c>>o&1n)===a),o-1n);return v.mapBranch([i(0n),i(1n)])},r=[...n].map(([s,o])=>({path:BigInt(`0x${v.mapPath(s)}`),leaf:e([s,Os(o)])}));return t(r,255n)}async function Fd(n,e,t){let[r,s,o]=[await n.read(t,wt(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",K()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await n.read(t,wt(0));if(a.parting(
r.numbering)!==null)return Fd(n,e,t);let[c,l]=[r.state.tip.tree.size,i.tip.tree.size];for await(let u of n.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new D("NoAc\
cess");if(xy(s,r.state.settings,o),vy(s)!==i.tip.roots.roster)throw[...i.settings.extensions,...o.flatMap(({entry:h})=>So(h))].length>0?new ft:new se([new nt("the group's authority",new De("Rows"))]);
return{head:{...i.head,position:a.position(i.head.position)},members:new Map([...s].map(([u,h])=>[u,jo(h,a)]))}}async function by(n,e){let t=[];for(let r of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===r);t.push(...await U2(n,r,s).catch(()=>[]))}return t}async function U2({reader:n},e,t){let r=new Map(
t.map(i=>[Ct(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=rs;;){let{page:a}=await n.read(e,{kind:"Before",end:i,count:O.slots},K());for(let{header:c}of a)r.delete(c.author);if(!a[0]||
a[0].header.time<s-O.deadlineS)break;i=a[0].position}let{member:o}=await n.read(e,wt(0),K());return o.floor===0n||o.joined_at<s-Ps?[...r.values()]:[]}var $o=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,r=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=r?this.
failure:null],c=a?r+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ut(l,c,t))throw a?.error;s=!0}return s}run(e){let t=r=>{this.running=null,r instanceof
se?this.failure={at:performance.now(),error:r}:r===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var D2=16,ta={ms:1e3,leastBytes:65536,mostBytes:983040},Zl=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=ta.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,r){let s={enter:null};return this.calls.splice(r?this.calls.indexOf(r):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,r,s){return new Promise(
(o,i)=>{let a=re(_t,e),c=Ve(Za(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:r,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=D2)return;let r=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Ln(f.entry.entry)||a&&!h||([i,a]=[Ln(f.entry.entry),h],s.length===O.entries||o+f.bytes>r&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:r}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,r,s)&&(s=this.restartLimits())}catch(i){if(r.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof se&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),r.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:r},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,r.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*ta.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,ta.leastBytes),ta.mostBytes)}catch(c){if(r.signal.aborted)
return;if(!(c instanceof Xt||c instanceof kt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,r){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(r.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:r})=>r.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(r=>r.since<=t)}fail(e,t){let r=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>r.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=ta.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var na=5,ef=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:r}=e.user;this.timing=new $o(r),this.writes=new Zl({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>by(e,s),now:()=>e.requester.time.guess()},r)}write(e,t){Ql(t);let r=Le(Pn,re(Pn,t));if(r.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,r,o));if(!on(r))return this.writeSigned(this.signOwn(e,r));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,r,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
Ql(t);let r=Le(Pn,re(Pn,t));return this.writes.hold(s=>Mw(this.parts,e,r.ranges).then(()=>this.writePurge(e,r,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(r=>this.signOwn(e,r)))}writeTied(e,t,r,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,Bg(c,t,r))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,r){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),r)}catch(o){if(!(o instanceof D&&o.refusal==="WrongTurn"&&s<na))throw o}}async writePurge(e,t,r){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),r)}catch(i){if(!(i instanceof D&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,wt(0),K());
let a={...t,ranges:await Tl(this.parts,e,t.ranges)};if(Gi(a,t)||(jl(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),r)}}async writeSigned(e,t){let{requester:r}=this.
parts,s=[],o=({stream:c,entry:l},f)=>r.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=r.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[Ln(c.entry),r.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Mn(s[0],a);return a}signOwn(e,t){let r=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,r&&kl(t))}async sign(e,t,r=!1){Ql(t),re(b,e);let{requester:s,reader:o}=this.parts;if(an(t)){let{state:c}=await o.read(
e,wt(0),K());return s.signEntry(e,t,null,Lc(c.tip.tree.size))}let i=c=>on(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,K()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!on(t))return s.signEntry(e,t,r?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:Ei)}async submit(e){if(e.length<1||e.length>O.entries)throw new RangeError(`submit 1 to ${O.entries} entries`);for(let t of e)Ql(t.entry.content),re(_t,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let r=await e.catch(s=>{let o=[se,Yt,An,ft,Xt,Pt,kt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof
Error?new jt(t,s):s});for(let s of r)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:de(s.position)});return r}async send(e,t,r){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.
filter(({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>bl(u.content))&&(await i.repeat(),s.fates.firstUndecided()))throw new cn;let c=a.filter(u=>Jw(s.record,u,Yi(this.parts,u.stream)));for(let u of c)
i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.submit(e,{signal:t,limitMs:r},!0);return await i.notePurged(e,f),l&&await o.persistRecord().
catch(()=>{}),f}async endLateLeaves(e){let{group:t}=e,{requester:r,reader:s}=this.parts;for(let o of r.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===t||Iw(e).includes(i))||c===null||
a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(K()),h=u.value.time<=a.entry.deadline&&f.find(({state:d})=>d.head.stream===i);if(h&&i===t)await this.write(t,{kind:"Se\
tHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof On))throw d});else if(h){let[d]=await this.submit([a]);if(typeof d=="string"&&!Sl(d))throw Mn(a,d)}r.record.change(o,qn(o))}}};function Ql(n){
if(!Eo(n))throw new RangeError("the content is beyond the protocol's limits")}var tf=class{addHint(e){if(!fn(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(K()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return Fd(this,this.parts.reader,e)}async create(e){
let[{user:t},[r]]=[this.parts,(await In(this.parts)).records],s=r?.kind==="Genesis"&&_c(r.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof D&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await Qi(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let r=0;;r++){let{entry:s}=await this.sign(le,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:wr(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||r===na)throw Mn(o,i)}}async invite(e=[this.id],t={}){let{validForS:r=7*86400,uses:s=null}=t;if(e.length<1||e.length>O.entries)throw new RangeError(`a link in\
vites to 1 to ${O.entries} streams`);if(!(r>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Zt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(r),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new gt]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new tr(u[0].reason):u[0].reason;
return ky(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async lastingInvite(e={}){if((await this.read(this.id,wt(0))).member.role!=="Owner")throw new D("NotAllowed");let t=await this.invite([
this.id],e);return await this.keepInvite(new gt(Dn(t).invites[0]?.[1]).public).catch(r=>{throw new tr(r)}),t}keepInvite(e,t=!0){return this.write(this.id,{kind:"KeepInvite",key:e,is_lasting:t})}async link(e){
return ky(this.parts,await Zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,r){return this.write(e,{kind:"PauseInvite",key:t,is_paused:r})}rateInvite(e,t,r){return this.
write(e,{kind:"RateInvite",key:t,per_minute:r})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){
return this.write(e,{kind:"Leave"})}send(e,t,r){return this.write(e,{kind:"Message",content_type:t,body:r})}async retract(e,t){return this.writer.writeOnceKnown(e,Ud(this,this.parts.requester,e,t))}async purge(e,t){
return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}async timeOut(e,t){
return this.write(this.id,{kind:"Timeout",user:e,for_s:Math.min(Math.ceil(t),2**32-1)})}liftTimeout(e){return this.timeOut(e,0)}async timeouts(){let e=[];for await(let r of this.list(this.id,"Timeouts"))
x(e.push(r)<=2*O.timeouts,"Rows");let t=await this.time();return new Map(e.filter(([,r])=>t<r).sort(([,r],[,s])=>r-s))}setRole(e,t,r){return this.write(e,{kind:"SetRole",user:t,role:r})}set(e,t){return this.
write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){
return this.write(this.id,{kind:"SetProfile",value:e})}};function ky({user:n,directory:e},{chain:t,homes:r},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??
[],n.homeHint??[],r].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return Jc({group:o,tenure:i.number,hints:f.slice(0,O.hints),invites:s,last:a,web:e.card?.value.web??null})}var nf={alone:1e4,relayed:6e5};function F2({purpose:n,is_relayed:e,answered_ago:t},{standing:r,failing_for:s}){let{alone:o,relayed:i}=nf;return r==="Home"||r==="Authority"||n==="Upkeep"&&(t??1/0)<i?null:
n==="FirstCheck"?o:n==="Check"?Math.min(Math.max(s??i,o),i):e?r==="Former"?null:i:o}function Sy(n,e){let[t,r]=[F2(n,e),e.asked_ago??1/0];return t===null||r<t/2?"No":r<t?"Soon":n.is_relayed&&["FirstChe\
ck","Check"].includes(n.purpose)?"One":"Now"}function Ey(n,e){let t=e-n*1e3;return Math.abs(t)<nf.alone?Math.max(t,0):null}function Oy({witness:n,time:e,record:t,path:r,signature:s},o){let i=(c,l)=>v.vouchNode(c<l?[c,l]:[l,c]),a=r.reduce(i,v.vouchLeaf(t));return o.has(t)?[n,v.vouch({witness:n,time:e,root:a}),s]:null}var rf=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,r]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return r<6e4&&Math.abs(t-r)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Wo()}};function Wo(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var j2=1e3,Ay=["Soon","One","Now"],q2=1e4,My={least:30,most:3600},Ry=E({first:R,last:R});function Ty({first:n,last:e}){return Math.min(Math.max(e-n,My.least),My.most)}function K2(n,e){return{first:n?Math.
max(n.first,e-2*Ty(n)):e,last:e}}function $2(n){let e=Wo()-n.last;return e>=0&&e<Ty(n)}var ra=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},sf=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:r,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Ay):[]).map(({server:a})=>a).slice(0,lc);return e==="Direct"?{witnesses:i,held:[s.known,r?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,r,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,r,Ay).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?Ey(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Oy(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await Sc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,r,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await Rn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(j2,r/2),s);let[{silences:i},a]=[this.directory,Wo()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,K2(i.get(c),a));this.answered=new ra}heard(e,t){this.asked.
set(e,{at:new ra(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,r){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return r.includes(Sy(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let r=this.sourcesDue(e,t,["One"]),s=r.splice(Math.floor(Math.random()*r.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[r,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new ra,isSilent:!0,failingSince:r?.failingSince??null,awaited:null},a=un(l=>t.ask(e,{...l,isErrand:!1,isUrgent:!0}),q2,K(),e).
then(({outcome:l})=>{[o.isSilent,o.awaited]=[l==="Silent",null],o.failingSince=l==="Answered"?null:o.failingSince??o.at,l==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!(this.user.vouches&&e.server===t.usable?.provisions.standby)&&!r?.isSilent&&!(s&&$2(s))&&(o.awaited=a),this.asked.set(e,o)}};var sa=1024,W2={Message:256,Removal:1024,Other:256,Unlanded:256},G2=262144,Cy=E({items:M(bw),madeWay:F}),Go=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(es(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(v.author([e,t.salt_hash])):void 0}add(e,t){let r=this.all().filter(({isPlain:s})=>!s);if(r.filter(ht).length>=sa)throw new RangeError(`${sa} entries are waiting in the outbo\
x already`);if(r.filter(Us).length>=sa)throw new RangeError(`${sa} items of the outbox have failed; retry or discard some`);this.push(Vi(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(es(t),t),this.changed(),t}change(e,t){let r=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!r)return;let s={...e,...t},o=s.signings+Number(ht(e)&&Us(s));this.byKey.set(es(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let r=e(t);r&&this.change(t,r)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[r,s]=[this.all(),new Map(e.map(i=>[es(i),i]))],o=rt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,kw(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=rt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[rt(this.madeWay,t),rt(this.end,o)],this.trim(),(r.length!==this.byKey.size||this.all().some((i,a)=>i!==r[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
r,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?ht(s)&&dn(s):ht(s)||Us(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",Ol(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>W2[o];(s.isPlain?c:t>sa)?(this.madeWay=rt(this.madeWay,s.number+1n),this.byKey.delete(r)):s.addressed&&(c||i>0&&a.bytes>G2)&&this.byKey.set(r,{...s,...Hs})}}};var V2=E({record:b,position:F,time:R,addressed:_t,bytes:R}),Iy=E({own:M(V2),outbox:M(E(vd))});function Ly({record:n,position:e,time:t,addressed:r}){return{position:e,time:t,stream:r.stream,record:n}}function _y({
own:n,outbox:e}){let[t,r]=[new Go,new Map(n.map(s=>[Ct(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,r.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[Ly(a)]:[];o.kind==="Sent"&&(l=zi(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?Wi(c.entry.content):"Messa\
ge";t.push({...s,...bd,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of n)Ji(t,s.addressed,Ly(s));return t.saved()}var By=7,Ny={group:b,chain:Vt,hints:M(Ae)},Py={...Ny,heads:M(Fi),receipts:M(Fi),cursors:M(ie(b,Di))},Hy={...Py,isResumed:ve,left:M(ie(b,F))},Uy={...Hy,own:M(b),statements:M(ae(nn)),unused:R,silences:M(
ie(B,Ry))},Dy={...Uy,left:M(ie(b,Di)),losses:Z0},Fy={...Dy,record:Cy,markers:M(_i),trails:M(ie(b,Lw))},jy=E({...Fy,erased:zw}),z2=E({...Fy,readers:M(ie(R,R))}),X2=E({...Dy,lists:Iy,markers:M(_i)}),Y2=E(
Uy),J2={numberings:[],aside:[]},Z2=E(Hy),Q2=E(Py),eS=E({...Ny,heads:M(qr),cursors:M(ie(b,F))});function oa({heads:n,receipts:e,own:t,statements:r}){let s=new Map(r.flatMap(a=>Cn(a).map(({id:c})=>[`${a.
value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:n.map(i),receipts:e.map(i)}}function of(n){return Po.encode(re(ie(pt,jy),[By,
{...n,unused:0}]))}function qd(n){try{let e=Po.decode(n.trim());if(e[0]===By)return Le(jy,e.subarray(1));if(e[0]===6)return{...Le(z2,e.subarray(1)),erased:[]};if(e[0]===5){let{lists:t,...r}=Le(X2,e.subarray(
1));return{...r,record:_y(t),trails:[],erased:[]}}if(e[0]===4)return qy(Le(Y2,e.subarray(1)));if(e[0]===3)return jd(Le(Z2,e.subarray(1)));if(e[0]===2){let t=Le(Q2,e.subarray(1));return jd({...t,isResumed:t.
cursors.length>0,left:[]})}if(e[0]===1){let t=Le(eS,e.subarray(1)),r=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:r})),o=Ky(t.cursors);return jd({...t,heads:s,
receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it is from another version")}function jd(n){return qy({...n,own:n.receipts.map(({id:e})=>e),
statements:[],silences:[],unused:0})}function qy(n){return{...n,left:Ky(n.left),losses:J2,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[]}}function Ky(n){return n.map(([e,t])=>[e,jn(t)])}var $y=72,tS=O.deadlineS-60;function Wy({homeHint:n},e){let t=[...n?[n]:[],...e.filter(({server:r})=>r!==n?.server)];return{heads:[],homes:t.slice(0,O.mandateHomes),statements:[]}}var Kd=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function nS({requester:n},e,t){
let r=n.record.all().filter(i=>Ht(i)?.kind==="Leave"),s=({stream:i,position:a})=>r.some(c=>c.stream===i&&c.landings.some(l=>de(l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));return[...new Set(
e.filter(i=>!ne(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function Gy(n,e,t,r){let{requester:s,reader:o,directory:i}=n,{value:a,hangUp:c}=await s.ask({kind:"Heads"},vl,{signal:K()});
c();let{heads:l,receipts:f}=oa(o.saved()),u=f.toSorted((y,k)=>(k.statement?.value.time??0)-(y.statement?.value.time??0)),h=[...l,...u].filter(y=>y.tenure===t&&y.id!==le),d=nS(n,h,a.answer.statement.value).
filter(y=>!r(y));if(d.length>0)throw new Kd(d);let[p,m]=[[],new Set],g=O.mandateHeads*$y;for(let{stream:y,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){if(k?.value.tenure!==t||m.
has(y))continue;let[S,{length:L}]=[rS(k.value,s.time.guess()),re(ae(nn),k)];if(!(!S.includes(y)||L>g)){g-=L;for(let I of S)m.add(I);if(p.push(k)===O.mandateStatements)break}}let w=new Set(p.flatMap(Cn).
map(({id:y})=>y));return{...e,statements:p,heads:h.filter(({id:y})=>!w.has(y)).slice(0,g/$y)}}function rS(n,e){let{heads:t,request:r,tenure:s,time:o}=n,i=r?t.map(({stream:c})=>({stream:c,time:o})):[],
a=Ki(n).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+tS).map(({stream:c})=>c)}var af=5e3,sS=1024;async function ia(n,e,t){try{return await t()}catch(r){if(r instanceof se&&await $d(n,e))return t();throw r}}async function $d(n,e){let t=n.directory.chain?.current;return t?.server===
e.server&&cf(n,t.number,e,K())}async function zy(n,e,t){let r=i=>n.requester.learnTime(i),s=async i=>{await cf(n,e,t,i).catch(()=>!1)||await Wd(n,e,t,i)},o=i=>[r(i),s(i).then(()=>r(i))];await ia(n,t,()=>ut(
o,1/0,K()))}async function Wd(n,e,t,r){do await It(af,r);while(!await cf(n,e,t,r))}async function Xy(n){let{chain:e,card:t}=n.directory,[r,s]=e?.tenures.slice(-2)??[];!r||!s||!t||s.copied!==null||r.server===
s.server||n.directory.isServedAfter(r.number)||await cf(n,s.number,{...t.value.hint,web:t.value.web},K(),n.user.key.public)}async function cf(n,e,t,r,s=null){let{user:o,directory:i}=n,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await Vy(n,o.links.to(a,l),{tenure:e-1,parcel:h,member:s},r);return d?.kind===
"Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<sS;h++){let d=await Vy(n,Kt(n,t),{tenure:e,parcel:u,member:s},r);if(d?.kind==="Chain")return i.learn(d.value,t.server).tenures[e]?.
server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function Vy(n,e,t,r){let s=await In(n),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?n.
user.key.first:$t(n.user,s)).signed(v.delivery,o)};return(await ut(l=>[e.call(a,{signal:l}).catch(()=>null)],n.user.timeLimitMs+af,r))?.first??null}function Me(n,e){return n<<e|n>>>32-e}function Gd(n,e,t,r,s){let o=Ih(n,e,!1);if(e&&(Xr(o,t)||Xr(o,r)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Xr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Yy=4194304,Qt=1/4194304,oS=1/4294967296;function Jy(n,e){let t=0;for(let o=0;o<5;o++){let i=n[e+o]+t;t=Math.floor(i*Qt),n[e+o]=i-t*Yy}let r=n[e+5]+t;t=Math.floor(r/1048576),n[e+5]=r-t*1048576;let s=n[e]+t*5;t=Math.floor(s*Qt),n[e]=s-t*Yy;for(let o=1;o<
5;o++){let i=n[e+o]+t;t=i>>>22,n[e+o]=i&4194303}r=n[e+5]+t,t=r>>>20,n[e+5]=r&1048575,s=n[e]+t*5,t=s>>>22,n[e]=s&4194303,n[e+1]+=t}function iS(n){let e=n[6],t=n[7],r=n[8],s=n[9],o=n[10],i=n[11],a=20*t,
c=20*r,l=20*s,f=20*o,u=20*i;n[12]=e*e+t*u+r*f+s*l+o*c+i*a,n[13]=e*t+t*e+r*u+s*f+o*l+i*c,n[14]=e*r+t*t+r*e+s*u+o*f+i*l,n[15]=e*s+t*r+r*t+s*e+o*u+i*f,n[16]=e*o+t*s+r*r+s*t+o*e+i*u,n[17]=e*i+t*o+r*s+s*r+
o*t+i*e,Jy(n,12)}function Vd(n,e,t){let r=n[0],s=n[1],o=n[2],i=n[3],a=n[4],c=n[5],l=n[6],f=n[7],u=n[8],h=n[9],d=n[10],p=n[11],m=n[12],g=n[13],w=n[14],y=n[15],k=n[16],S=n[17],L=20*f,I=20*u,T=20*h,W=20*
d,H=20*p,G=20*g,C=20*w,te=20*y,Q=20*k,U=20*S;for(let V=0;V<t;V+=8){let A=e[V],P=e[V+1],q=e[V+2],$=e[V+3],oe=e[V+4],ue=e[V+5],ce=e[V+6],Oe=e[V+7];r+=A&4194303,s+=(A>>>22|P<<10)&4194303,o+=(P>>>12|q<<20)&
4194303,i+=q>>>2&4194303,a+=(q>>>24|$<<8)&4194303,c+=$>>>14|262144;let Be=oe&4194303,st=(oe>>>22|ue<<10)&4194303,Ke=(ue>>>12|ce<<20)&4194303,Ze=ce>>>2&4194303,Ge=(ce>>>24|Oe<<8)&4194303,at=Oe>>>14|262144,
Dt=r*m+s*U+o*Q+i*te+a*C+c*G+Be*l+st*H+Ke*W+Ze*T+Ge*I+at*L,xt=r*g+s*m+o*U+i*Q+a*te+c*C+Be*f+st*l+Ke*H+Ze*W+Ge*T+at*I,Dr=r*w+s*g+o*m+i*U+a*Q+c*te+Be*u+st*f+Ke*l+Ze*H+Ge*W+at*T,hs=r*y+s*w+o*g+i*m+a*U+c*Q+
Be*h+st*u+Ke*f+Ze*l+Ge*H+at*W,Js=r*k+s*y+o*w+i*g+a*m+c*U+Be*d+st*h+Ke*u+Ze*f+Ge*l+at*H,Zs=r*S+s*k+o*y+i*w+a*g+c*m+Be*p+st*d+Ke*h+Ze*u+Ge*f+at*l,Qs=Dt*Qt|0,eo=xt*Qt|0,to=Dr*Qt|0,no=hs*Qt|0,xu=Js*Qt|0,vu=Zs*
Qt|0,Ta=(Dt&4194303)+vu*20,Ca=(xt&4194303)+Qs,La=(Dr&4194303)+eo,ds=(hs&4194303)+to,Re=(Js&4194303)+no,Te=(Zs&4194303)+xu;r=(Ta&4194303)+(Te>>>22)*20,s=(Ca&4194303)+(Ta>>>22),o=(La&4194303)+(Ca>>>22),
i=(ds&4194303)+(La>>>22),a=(Re&4194303)+(ds>>>22),c=(Te&4194303)+(Re>>>22)}n[0]=r,n[1]=s,n[2]=o,n[3]=i,n[4]=a,n[5]=c}function lf(n,e,t,r,s,o=262144){let i=n[6],a=n[7],c=n[8],l=n[9],f=n[10],u=n[11],h=20*
a,d=20*c,p=20*l,m=20*f,g=20*u,w=n[0]+(e&4194303),y=n[1]+((e>>>22|t<<10)&4194303),k=n[2]+((t>>>12|r<<20)&4194303),S=n[3]+(r>>>2&4194303),L=n[4]+((r>>>24|s<<8)&4194303),I=n[5]+(s>>>14|o),T=w*i+y*g+k*m+S*
p+L*d+I*h,W=w*a+y*i+k*g+S*m+L*p+I*d,H=w*c+y*a+k*i+S*g+L*m+I*p,G=w*l+y*c+k*a+S*i+L*g+I*m,C=w*f+y*l+k*c+S*a+L*i+I*g,te=w*u+y*f+k*l+S*c+L*a+I*i,Q=T*Qt|0,U=W*Qt|0,V=H*Qt|0,A=G*Qt|0,P=C*Qt|0,q=te*Qt|0,$=(T&
4194303)+q*20,oe=(W&4194303)+Q,ue=(H&4194303)+U,ce=(G&4194303)+V,Oe=(C&4194303)+A,Be=(te&4194303)+P;n[0]=($&4194303)+(Be>>>22)*20,n[1]=(oe&4194303)+($>>>22),n[2]=(ue&4194303)+(oe>>>22),n[3]=(ce&4194303)+
(ue>>>22),n[4]=(Oe&4194303)+(ce>>>22),n[5]=(Be&4194303)+(Oe>>>22)}function zd(n,e,t,r,s,o){e&=268435455,t&=268435452,r&=268435452,s&=268435452,n.fill(0,0,6),n[6]=e&4194303,n[7]=(e>>>22|t<<10)&4194303,
n[8]=(t>>>12|r<<20)&4194303,n[9]=r>>>2&4194303,n[10]=(r>>>24|s<<8)&4194303,n[11]=s>>>14,o&&iS(n)}function Zy(n,e,t,r){Jy(n,0);let s=n[0],o=n[1],i=n[2],a=n[3],c=n[4],l=n[5],f=s+5,u=f>>>22;f&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,y=~w;s=s&y|f&w,o=o&y|h&w,i=i&y|d&w,a=a&y|p&w,c=c&
y|m&w,l=l&y|g&w;let k=0;for(let S=0;S<4;S++){k=(S===0?(s|o<<22)>>>0:S===1?(o>>>10|i<<12)>>>0:S===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[S]+Math.floor(k*oS);let I=k|0;t[r+S*4]=I,t[r+S*4+1]=I>>>
8,t[r+S*4+2]=I>>>16,t[r+S*4+3]=I>>>24}}function aa(n,e,t,r,s,o=20){let i=n[0],a=n[1],c=n[2],l=n[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],y=s,k=t[0],S=t[1],L=t[2],I=i,T=a,W=c,H=l,G=f,C=u,te=h,Q=d,U=p,V=m,A=g,P=w,q=y,$=k,oe=S,
ue=L;for(let Oe=0;Oe<o;Oe+=2)I=I+G|0,q=Me(q^I,16),U=U+q|0,G=Me(G^U,12),I=I+G|0,q=Me(q^I,8),U=U+q|0,G=Me(G^U,7),T=T+C|0,$=Me($^T,16),V=V+$|0,C=Me(C^V,12),T=T+C|0,$=Me($^T,8),V=V+$|0,C=Me(C^V,7),W=W+te|
0,oe=Me(oe^W,16),A=A+oe|0,te=Me(te^A,12),W=W+te|0,oe=Me(oe^W,8),A=A+oe|0,te=Me(te^A,7),H=H+Q|0,ue=Me(ue^H,16),P=P+ue|0,Q=Me(Q^P,12),H=H+Q|0,ue=Me(ue^H,8),P=P+ue|0,Q=Me(Q^P,7),I=I+C|0,ue=Me(ue^I,16),A=
A+ue|0,C=Me(C^A,12),I=I+C|0,ue=Me(ue^I,8),A=A+ue|0,C=Me(C^A,7),T=T+te|0,q=Me(q^T,16),P=P+q|0,te=Me(te^P,12),T=T+te|0,q=Me(q^T,8),P=P+q|0,te=Me(te^P,7),W=W+Q|0,$=Me($^W,16),U=U+$|0,Q=Me(Q^U,12),W=W+Q|0,
$=Me($^W,8),U=U+$|0,Q=Me(Q^U,7),H=H+G|0,oe=Me(oe^H,16),V=V+oe|0,G=Me(G^V,12),H=H+G|0,oe=Me(oe^H,8),V=V+oe|0,G=Me(G^V,7);let ce=0;r[ce++]=i+I|0,r[ce++]=a+T|0,r[ce++]=c+W|0,r[ce++]=l+H|0,r[ce++]=f+G|0,r[ce++]=
u+C|0,r[ce++]=h+te|0,r[ce++]=d+Q|0,r[ce++]=p+U|0,r[ce++]=m+V|0,r[ce++]=g+A|0,r[ce++]=w+P|0,r[ce++]=y+q|0,r[ce++]=k+$|0,r[ce++]=S+oe|0,r[ce++]=L+ue|0}var Ir=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Wt=new Uint32Array(8),$n=new Uint32Array(3),os=new Uint32Array(4),aS=os.subarray(1),is=new Uint8Array(64),Je=new Uint32Array(is.buffer),
ax=new Uint8Array(4096),Qy=new Int32Array(ax.buffer),_r=new Float64Array(18),Gs=new Uint32Array(4),Xd=new Uint8Array(16);function yt(n,e){return n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24}var cS=4294967294*64;function ex(n){if(n>cS)throw new Error("arx: counter overflow")}function tx(n,e,t){n.length!==32&&Lt(n,32,"arx key");for(let r=0;r<
8;r++)Wt[r]=yt(n,r*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let r=0;r<4;r++)os[r]=yt(e,r*4);aa(Ir,Wt,aS,Je,os[0]),Wt[0]=Je[0]-Ir[0]|0,Wt[1]=Je[1]-Ir[1]|0,Wt[2]=
Je[2]-Ir[2]|0,Wt[3]=Je[3]-Ir[3]|0,Wt[4]=Je[12]-os[0]|0,Wt[5]=Je[13]-os[1]|0,Wt[6]=Je[14]-os[2]|0,Wt[7]=Je[15]-os[3]|0,$n[0]=0,$n[1]=yt(e,16),$n[2]=yt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");$n[0]=yt(e,0),$n[1]=yt(e,4),$n[2]=yt(e,8)}}function nx(n,e){let t=n.length,r=t-t%64,s=1;if(r>0)if(nr&&((n.byteOffset|e.byteOffset)&3)===0){let i=Mi(n),a=Mi(e),c=r/4;for(let l=0;l<
c;l+=16,s++){aa(Ir,Wt,$n,Je,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Je[f]}}else for(let i=0;i<r;i+=64,s++){aa(Ir,Wt,$n,Je,s),nr||Ti(Je);for(let a=0;a<64;a++)e[i+a]=n[i+a]^is[a]}let o=t-r;if(o>0){aa(Ir,Wt,
$n,Je,s),nr||Ti(Je);for(let i=0;i<o;i++)e[r+i]=n[r+i]^is[i]}}function rx(n){let e=n.length,t=0;if(e>=128&&nr){let o=e-e%32;if((n.byteOffset&3)===0)Vd(_r,new Int32Array(n.buffer,n.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);ax.set(n.subarray(t,t+i)),Vd(_r,Qy,i>>>2),t+=i}Qy.fill(0)}}let r=e-e%16;for(;t<r;t+=16)lf(_r,yt(n,t),yt(n,t+4),yt(n,t+8),yt(n,t+12));let s=e-r;if(s>0){Je.fill(
0,0,4);for(let o=0;o<s;o++)is[o]=n[r+o];lf(_r,yt(is,0),yt(is,4),yt(is,8),yt(is,12))}}function sx(n,e,t,r,s){let o=e?e.length:0,i=nr&&(n.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Gs[a]=yt(s,16+a*4)>>>
0;zd(_r,yt(s,0),yt(s,4),yt(s,8),yt(s,12),i)}else aa(Ir,Wt,$n,Je,0),Gs[0]=Je[4],Gs[1]=Je[5],Gs[2]=Je[6],Gs[3]=Je[7],zd(_r,Je[0]|0,Je[1]|0,Je[2]|0,Je[3]|0,i);o>0&&rx(e),n.length>0&&rx(n),lf(_r,o|0,Math.
floor(o/4294967296)|0,n.length|0,Math.floor(n.length/4294967296)|0),Zy(_r,Gs,t,r)}function ox(n){Wt.fill(0),$n.fill(0),os.fill(0),Je.fill(0),_r.fill(0),Gs.fill(0),n&&Xd.fill(0)}function ix(n){return n===
void 0?void 0:Lt(n,void 0,"AAD").subarray(0,n.length)}function lS(n){return(e,t,r,...s)=>(Ci(s,!0),{encrypt(o,i){let a=ix(r),c=o.length;ex(c);let l=Gd(c+16,i,e,t,a),f=l.subarray(0,c);try{tx(e,t,n);let u=o;
return i&&Xr(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),nx(u,f),sx(f,a,l,c),l}finally{ox(!1)}},decrypt(o,i){let a=ix(r),c=o.length-16;ex(c);let l=Gd(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(tx(e,t,n),sx(f,a,Xd,0),!Dc(u,Xd))throw new Error("invalid tag");let h=f;return i&&Xr(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),nx(h,l),l}finally{ox(!0)}}})}var cx=Fc({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},lS(!1));var fS="00".repeat(64),uS=ie(b,M(Ee));function uf(n){return{...n,entries:n.entries.slice(0,1)}}var ff=class{to;#e;#t;constructor(e,t=new gt){this.to=e,this.#e=t.public;try{let r=pr.utils.toMontgomerySecret(
Ce(t.exportSeed()));this.#t=Ve(dg.getSharedSecret(r,pr.utils.toMontgomery(Ce(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return uf(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),r=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:fS}}:c),s=re(uS,[v.submit({...e,entries:r}),t]),o=v.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=cx(Ce(o),new Uint8Array(12)).
encrypt(Rt(re(R,s.length),s));return{...e,entries:r,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var Vo=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function lx(n,e,{head:t,known:r,page:s}){let o=s&&hS(n,e,s),i=t??o;return i?[r&&{start:r.header.position,before:r.peaks,ids:[Et(r.header).id],closing:r.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function hS(n,e,t){try{let{commits:r,lastRun:s}=new ss(n).walk(e,t),[o,i]=[s.tree.size,r.at(-1)?.header],a=r.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[l,f]=[c(s.tree),c(fx(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(r){if(r instanceof De)return null;throw r}}function fx(n,e){return e.
reduce((t,r)=>t.push(r),n)}function ux({header:n,peaks:e,start:t,before:r,ids:s,closing:o}){let[i,a]=[or.EMPTY.fill(n.position,e),or.EMPTY.fill(t,r)];return!a||i?.root()!==n.tree?!1:i.push(Et(n).id).descendsFrom(
fx(a,s),o)}function hf({header:n,start:e,ids:t},{stream:r,position:s,id:o}){return r===n.stream&&(t[Number(s-e)]??o)!==o}function hx(n){let e=Le(Kr,n),t=sr.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[yl(t,e.first),yl(t,e.second)],
d=dS(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Ie(p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let r=yl(t,e.statement),{tenure:s}=r.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=zt(t.group,o,i);x(i.author===t.tenures[s]?.key&&Bt(i.author,c,i.signature),"Signa\
ture");let l=Cn(r).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Ie(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Yd(n){return v.precedents(
n).slice(0,32)}function dS(n,e,t){if(t.kind==="OtherPast")return mS(n,e,t.past);if(t.kind!=="Rollback")return pS(n,e);let[{ask:r,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(n.signature)&&v.nonce(Yd(s)).startsWith(r.nonce)&&o===v.ask(r)&&i===n.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return Cn(n).find(f=>c&&l(f))}function pS(n,e){
let t=Cn(e);return Cn(n).find(({stream:r,position:s,id:o})=>t.some(i=>i.stream===r&&i.position===s&&i.id!==o))}function mS(n,e,t){let r=Et(t.header),s=e.value.heads.some(o=>Tn(o,r))&&ux(t);return Cn(n).
find(o=>s&&hf(t,o))}var gS=4096,df=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function dx({entry:n,settingsRoot:e}){if(!(n?.content.kind!=="Set"||n.content.value.kind!=="History"))return{isFull:n.content.value.value==="Full",
rootAfter:e}}function px(n,e){return n&&e?e.isFull===(n===e.rootAfter):void 0}var pf=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:r},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new df(l?.retentionS,"Ent\
ry"),h=new df(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,dx(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(px(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(r.retention_s),h.claim(r.full_since!==null)),m.index===o&&o>0n&&!ne(t.stream)&&h.claim(s<o);let y=this.edges.get(m.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(px(d,y?.next))}this.edges.
size>=gS&&this.edges.clear();let p=dx(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var Jd=O.slots,Zd=class{last=null;users=new Set;check({header:e,entry:t,position:r,id:s},o){let{last:i,users:a}=this;if(i&&r<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Jd)&&a.clear(),
this.last={position:r,id:s},!t))return;let[{author:c,content:l},f]=[t,Qn(t)],u=Nl(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},ar=class{entries=new Vo;rights=new Map;deposed=new Map;settings=new pf;check(e,t){
for(let r of t){this.checkOnce(e,r),this.checkRight(e,r);let s=this.deposed.get(r.stream)??new Zd;this.deposed.set(r.stream,s),s.check(r,e.tenures[r.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:r,position:s}){if(t.tenure!==e.current.number||r&&Oi(r.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Jd)}checkRight(e,{header:t,entry:r,stream:s,id:o}){t.position===0n&&!ne(s)&&!this.rights.has(s)&&
this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Iu});let i=this.rights.get(s);if(i?.last===t.previous){if(r){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.
owner:void 0,l=r.author===e.tenures[t.tenure]?.key;x(wS(i,r,c)||l&&yS(i,r),"Entry"),vS(i,r)}i.last=o,i.roles.size>Jd&&this.rights.delete(s)}}};function wS({roles:n,retentionS:e,rules:t},{author:r,content:s},o=r){
return s.kind==="Create"?r===o:s.kind==="Expire"?s.retention_s===e:s.kind==="Later"?!0:Pw(t,s,n.get(r)??"Member")?!1:_l(s)?n.get(r)==="Owner":!xS(s)||n.has(r)}function yS({roles:n,rules:e},{content:t}){
if(t.kind!=="PassOwnership")return!1;let r=e.heir?e.heir===t.user:n.size===0||n.has(t.user);return![...n.values()].includes("Owner")&&r}function xS(n){return n.kind==="Set"?n.value.kind!=="Key":n.kind===
"Channel"||n.kind==="Timeout"?!0:["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(n.kind)}function vS(n,e){let[{roles:t},{author:r,content:s},o]=[n,e,
Qn(e)];if(n.rules=Il(n.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(r,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnersh\
ip"&&t.has(r)&&t.set(r,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.
kind==="RetentionS"&&(n.retentionS=s.value.value)}var bS=4096,mf=class{receipts=new hl;disputed=new Map;hindsight=new ar;proof=null;rollback=null;heads=new Vo;record(e,t,r=[]){let{tenure:s}=t.value;for(let o of Cn(t))this.note(e,o,s,t);for(let o of r)
this.note(e,Pl(o),s,null);this.heads.trim(bS)}receive(e){let{tenure:t}=e.value;for(let r of Ki(e.value))this.receipts.receive(r,{...Et(r),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},r,{
stream:s,position:o,entry:i}){let a=r.statement??this.heads.get(`${s} ${r.position}`)?.statement;return!a||!i||r.stream!==s||r.position<=o?null:re(Kr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,r){if(r.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,r.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[r.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?lx(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&hf(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=mx({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},r,s,o){if(o.kind==="Snapshot")for(let i of new Set(r.flatMap(
({statement:a})=>a??[])))this.rollback??=mx({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new ar;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new ar,this.receipts.remove(e,r=>r.tenure===t);for(let[r,{signer:s}]of this.heads)r.startsWith(e)&&s===t&&this.heads.delete(r)}note({group:e,records:t},r,s,o){
let{stream:i,position:a,id:c}=r;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new ze(p&&o?re(Kr,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function mx(n){let e=re(Kr,n);try{return{evidence:e,
tenures:hx(e).tenures}}catch(t){if(t instanceof De)return null;throw t}}function gx(n){let e=n.filter(({statement:t})=>t).sort((t,r)=>Number(t.position-r.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var kS=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],gf=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:r,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(r),c=a.base===Ie(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return ww(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(r=>this.ofLanding(r));return gw.findLast(r=>t.includes(r))}mayBeLost(e){let[t,{kind:r,status:s,judged:o}]=[this.of(e),e];return t?s.kind!==
"Discarded"&&(t==="Lost"||t==="Doubtful"):r==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return ht(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):dn(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:r,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||dn(e)||this.isJudged(e)),c=!e.isPlain&&(ht(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=r.at(-1)??{position:s??o,time:i-Ps};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}inDoubt(){return this.record.all().flatMap(e=>{let t=this.of(e);return dn(e)&&(this.isDue(e)||!e.isTold&&t===
"Lost")||t==="Unseen"||t==="Doubtful"?e.stream:[]})}thwarted(e){return this.record.all().filter(t=>{let r=t.status.kind==="Refused"?t.status.refusal:t.status.kind;return t.stream===e&&kS.includes(r)&&
dn(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||dn(e)||this.of(e)!=="Lost"?!1:["Refused","OverQuota"].includes(e.status.kind)?!this.isJudged(
e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:r})=>r.some(s=>s.stream===e&&s.position===t))}moved(e,t,r){if(!r.has(t))return this.at(e,t)?.landings.find(s=>r.has(s.position))?.position}messagesIn(e,t,r){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<r);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let r=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return r!==void 0&&!(t.status.kind==="Sent"&&t.status.position===r.position)&&Ml(t,r)});let e=this.lostCircles();this.record.changeAll(
t=>{let r=e.get(t.stream);return!t.isPlain&&ht(t)&&!!r&&{...qn(t),stream:r,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(r=>!r.isPlain&&Ar(r))){let r=t.status.kind==="S\
ent"?t.stream:null;if(r||ht(t))for(let{stream:s}of t.landings)s!==r&&e.set(s,r)}return e}};var Qd=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let r=e.flatMap(o=>o.held??[]),s=r.flatMap(({vault:o})=>o.gap??[]);this.notes=r.flatMap(({notes:o})=>o),
this.latest=r.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=r.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&ca(t)&&this.residence?.home?.server!==e?this.residence:null}};
function ca({link:n,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==n.server}function _n({home:n,homeHint:e}){return e??(n&&{server:n.server,addresses:[]})}async function Wn(n,e){let t=s=>ES(
n,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),r=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...n.formerHomes,...o].filter(f=>f.addresses.length===0||fn(f)).map(f=>({hint:f,link:n.links.to(f.server,[f])})),a=_n(
n);n.home&&a&&i.unshift({link:n.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:r(u)===r(f)),l=[...new Map(i.filter(c).map(f=>[r(f),f])).values()];if(l.length===0||s.length===O.
vaultHomes)return new Qd(SS(s),l.length>0);s.push(...await Promise.all(l.slice(0,O.vaultHomes-s.length).map(t)))}}function SS(n){let e=new Map,t=({held:r,link:s})=>r?2:Math.min(s.addresses.length,1);for(let r of n){
let s=e.get(r.link.server);(!s||t(r)>t(s))&&e.set(r.link.server,r)}return[...e.values()]}async function ES({timeLimitMs:n},e,t){if(t.addresses.length===0)throw new Se("PartialList");let r=e.recovery(),
s=r.signed(v.recall,{home:t.server,recovery:r.public});try{let o=(await dt(t,{kind:"Recall",value:s},"Vault",n)).value,i=Jt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw it(o,"\
NotRegistered")?new Se("NoAccount"):o}}var wx=2;function zo(n){return n==="DeadlinePassed"||n==="DeadlineTooFar"}var wf=class n{user;directory;router;sealer;ledger=new mf;losses=new dl;record=new Go;erased=new Ul;fates=new gf(this.record,this);time=new rf;receipted=()=>{};constructor(e,t,r){
this.user=e,this.directory=t,this.router=r}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new n(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+Ps}isStale({entry:e}){return e.deadline<this.time.guess()+Ps/2}async ask(e,t,{secret:r,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff","Preview"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.sign(o(),d,this.deadline(),void 0,r?.());return{request:m,async verify(g,w){
if(cw(g,p,w))throw s.joined?.(),new _e({kind:"Busy",retry_after_ms:0});if(w.kind!=="Verdicts"||Mt(w.value)[0]?.kind!=="Refused"){let S=await t(g,p,w);return{statement:S.statement,value:S}}let{statement:y,
verdict:k}=xl(g,p,w);if(x(k.kind==="Refused","Shape"),k.value==="WrongHome")throw new D(k.value);return{statement:y,refusal:dr(k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.
chain?.current.record;if(h&&"value"in f)return{...l,value:{...l.value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!zo(f.refusal)||++c>wx))throw new D(f.refusal)}}async submit(e,t,r=!1){return(await this.
verdictsOn(e,t,r)).results}signEntry(e,t,r,s,{after:o=0,pass:i=null,isOver:a=!1}={}){let[{key:c},{group:l},f]=[this.user,this.directory,this.deadline()],u=({status:m,...g})=>g.stream===e&&g.lastDeadline===
f&&m.kind==="Refused"&&m.refusal==="WrongTurn",h=["Leave","Accept"].includes(t.kind)&&this.record.all().some(u),d=Math.min(Math.max(f+Number(h),o+1),a?1/0:i??1/0),p={...ui,turn:r,pass:i,signer:c.signerOf(
t,e===l)};return Oo(c,l,e,t,d,p,s)}async turnFor(e,t){let{statement:r}=await this.verdictsOn([this.signEntry(e,t,Ei)],{signal:K()},!1),[s]=Mt(r);return tc(s)??(s?.kind==="Refused"?dr(s.value):Ei)}seal(e){
let t=this.directory.chain?.current.key;return!t||e.entries.length<2?uf(e):(this.sealer?.to!==t&&(this.sealer=new ff(t)),this.sealer.seal(e))}async verdictsOn(e,t,r){let{value:s,hangUp:o}=await this.exchange(
"live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:rn(16),entries:e,home:f,proof:this.proofToBring(e),sealed:null,extensions:[]},h=d=>r&&d.kind==="Verdicts"&&Mt(d.value).length===1;return{
request:{kind:"Submit",value:r&&this.directory.isRelay(l)?this.seal(u):u},verify:(d,p)=>lw(d,h(p)?uf(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[
l,f]of Mt(i.statement).entries()){let u=e[l];if(u?.entry.author!==this.userKey)continue;f.kind==="Refused"&&Zw(this.record,u,dr(f.value));let h=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!h)continue;
let d={position:Ie(h,f.value.position),time:f.value.time,stream:u.stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.tenure]??h]))Ji(this.record,u,{...d,record:p});this.receipted(u.stream)}
return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:r,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),
f=u=>u.kind==="Verdicts"&&Mt(u.value).length>0;return{request:l,verify:(u,h)=>(f(h)?xl:vl)(u,c,h)}});s();let[o]=Mt(r.answer.statement),i=o?.kind==="Refused"?dr(o.value):null;if(!i||i==="WrongHome"||i===
"WrongKey")return{later:zu(o,"WrongKey"),mayRead:!i};if(!zo(i)||t===wx)throw new D(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},
t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:r}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,channels:[]},e,0);return{request:r,verify:(s,o)=>xl(s,t,
o)}}sign(e,t,r,s=this.user.key.credential,o=rn(16)){let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.proofToBring(e.joins)}:e,c=v.nonce(o).slice(0,32),l={...this.
address(t),nonce:c,user:i.public,via:t,expires:r,operation:a,certificate:s,extensions:[]};return{ask:l,request:{kind:"Ask",ask:i.signed(v.ask,l),secret:o}}}homeToBring(e,t){let{homeHint:r}=this.user;return!t&&
e.some(({entry:s})=>Eh(s.content)===r?.server)?r:null}proofToBring(e){let[{key:t},{group:r}]=[this.user,this.directory],s=e.findLast(({stream:o,entry:i})=>o===r&&i.author===t.public&&Ig(i.content));return s?
t.homeProof(Eh(s.entry.content)?_n(this.user):null,r):null}address(e){let{group:t,tenure:r,chain:s}=this.directory;return{group:t,tenure:r,record:e?null:s?.tenures[r]?.record??null}}async exchange(e,t,r){
let s=await this.router.exchange(e,t,(c,l)=>this.attempt(r(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){
throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},r,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=ul(d);p.kind==="Chain"&&o.learn(
p.value,a?.current.server);let m=p.kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&
g&&g.current.record!==a?.current.record)return null;if(!g||p.kind==="Chain")throw new er;return{answer:await t(g,p),chain:g,breaks:c}};if(!r)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};
let f=a&&!o.isKnownAtHome&&a.records.length<=O.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(r),request:e,time_left_ms:u,chain:h},accept:l}}};var OS={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Vs=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${OS[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},tp=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function xf(n,e,t,r=[]){let{chain:s,homes:o}=await ia(n,e,()=>Zt(n)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await np(n,s,e);else{let c=Wy(n.user,o),l=u=>s.current.server===e.server||r.includes(u),f=t==="MoveDespiteLoss"?c:await Gy(n,c,s.current.number,l);a=await new yf(n,await Cr(
n,s),e).carryOut(f)}n.directory.expect(0,[e]);try{return await zy(n,a.number,e),a}catch(c){throw i||c instanceof ze?c:new tr(c)}finally{await AS(n,o)}}async function np(n,e,t){await new yf(n,e,t,le).ask(
null,K())}var yf=class{parts;chain;target;tenure;order;constructor(e,t,r,s=r.server){this.parts=e,this.chain=t,this.target=r,this.tenure=t.tenures.length,this.order=$t(e.user,t).signed(v.order,{...Lr(
t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),r=this.parts.directory.chain?.tenures[this.tenure];if(r?.server!==this.target.server)throw t??new D("StaleCha\
in");if(r.copied!==null)throw new D("StaleChain");return r}async ask(e,t,r=()=>{}){let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new D("Stal\
eChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,fy,{signal:t,kind:"Direct",troubled:r});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new Vs(u.value);
return u.value}async attempt(e){let{parts:t,chain:r,target:s,tenure:o}=this,i=await this.ask(null,K());if(s.server===r.current.server)return this.outcomeOf(i,K());let a=await this.mandate(i,e);a||t.directory.
expect(0,[s]);try{return await ut(l=>[this.outcomeOf(i,l),Wd(t,o,s,l)],1/0,K())}catch(c){if(t.directory.tenure>=o||!ep(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Vs&&c.outcome.kind===
"Declined"){if(it(a,"Full"))throw new Vs({kind:"NoRoom"});if(!(a instanceof _e))throw new Vs({kind:"Stalled"})}throw c}}mandate(e,t){let{parts:r,chain:s,target:o}=this,i={server:o.server,group:s.group,
records:s.records,attempt:e,terms:t},a=$t(r.user,s).signed(v.mandate,i);return dt(Kt(r,o),{kind:"Mandate",value:a},"Done",r.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ut(
r=>[this.keepAsking(e,r)],1/0,t)}catch(r){throw ep(r)||r instanceof ze?r:new tp(r)}}keepAsking(e,t){let r=null,s=()=>(r??=this.ask(null,t).finally(()=>{r=null}),r);return new Promise((o,i)=>{let a=()=>{
s().catch(l=>ep(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof se)return s();throw l})})().catch(i)})}};function ep(n){return n instanceof Vs||n instanceof D&&!zo(n.refusal)}
async function AS(n,e){let[{user:t,directory:r},s]=[n,await In(n)];if(s.owner!==t.key.public)return;let o=[...r.sourceLinks(),...e.map(c=>Kt(n,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));
i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=$t(t,s).signed(v.endorsement,{server:c,group:s.group,chain:r.known});return un(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),af,
K())});await Promise.all(a)}var MS=12e3;async function vf(n,e,t=RS(n,e)){e&&n.directory.expect(0,[e]);try{return await(e?ia(n,e,()=>fa(n)):fa(n))}catch{let r=e?Kt(n,e):Ks(n);return la(n,r,await Kn(n,r).catch(()=>In(n)),t)}}function RS({
directory:n},e){let t=n.hints.find(r=>r.server===n.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function la(n,e,t,r,s=t){let{user:o,directory:i}=n,a=TS(t,e.server,
s),c=rp(n,t,a,r),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await dt(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await dt(e,c,"Chain",o.timeLimitMs+MS).catch(d=>{throw it(
d,"Stopped")?new Yt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return la(n,e,t,r,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new _e({kind:"NotAllowed"});return h.current.
copied!==null&&!t.has(h.current.record)?fa(n):la(n,e,h,r)}function rp({user:n},e,t,r){let s=$t(n,e).signed(v.lossOrder,t),o=Xl(n,v.lossOrder(t));return{kind:"Reopen",chain:{skipped:0,records:e.records,
card:null},order:s,cosignature:o,choice:r}}function TS(n,e,t){let[r,s]=[n.partsFrom(t),Ts(n,e)];if(r===null)return s;let o=re(M(bt),n.records.slice(r));return{...s,after:t.lastStrong,overrules:{shared:r,
records:o,owner:n.owner,...n.provisions}}}async function fa(n){return await n.requester.learnTime(K()),(await In(n)).current}async function yx(n,e){let t=Tr(n.user,(await Zt(n)).chain);if(t.provisions.
has_standing_order===e)return;if((await $s(n,await Cr(n,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new D("StaleChain")}var CS=3,bf=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,r=await dt(e,{
kind:"Compare",group:t,chain:null},"Branches",ji),s=sr.verify(t,r.chain.records);for(let o of[s,...r.rivals.map(({records:i})=>sr.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[r.chain,...r.rivals]){let i=o.card&&tl(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,r=new Set(this.reached.map(s=>s.server));for(let s=0;s<
CS;s++){let o=[...this.servers.values()].map(c=>Kt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!r.has(c)&&r.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function xx(n){let e=new bf(n);return await e.askAll(),e.chains.map((t,r,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>td(t,o))}))}async function vx(n,e){
n.directory.expect(0,[e]);let[t,r]=[new bf(n),Kt(n,e)],s=await t.ask(r);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>C0(
i,a))?await LS(n,r,i,o):$i(n,{skipped:0,records:i.records,card:null},!1),await Ws(n,t.reached),fa(n)}async function LS(n,e,t,r){let[{user:s},{group:o}]=[n,Lr(t)],i={...Ts(t,e.server),settles:_0(t,r)},
{owner:a,owner_key:c}=ed(i,t),l=r.find(w=>w.owner===a&&w.provisions.owner_key===c)??t,[f,u]=[$t(s,l).signed(v.lossOrder,i),Xl(s,v.lossOrder(i))],h={skipped:0,records:t.records,card:null},d={kind:"Kept",
rival_loss:Math.max(0,...r.map(w=>w.current.loss))},p={kind:"Reopen",chain:h,order:f,cosignature:u,choice:d},{value:m}=await dt(e,p,"Chain",s.timeLimitMs),g=sr.verify(o,m.records);if(g.last===t.last)throw new _e(
{kind:"NotAllowed"});if(!Sr(g.records).includes(v.lossOrder(i)))throw new D("StaleChain");$i(n,m,!0)}var IS=1e3;async function kx(n,e){let[{user:t,directory:r},{chain:s,homes:o},i]=[n,await Zt(n),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Tr(t,s).provisions.standby===i&&a){e&&r.
expect(0,[e]);return}let c=await Cr(n,s),l=await $s(n,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(r.card&&await np(n,c,r.card.value.hint),e))throw new _e({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new D("StaleChain");e&&r.expect(0,[e])}async function Sx(n,e){let{user:t}=n,{group:r,records:s,provisions:o}=Tr(t,await In(n));if(!o.standby)return null;let i=e?.server===o.standby?e:await op(
n,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(v.endorsement,{server:i.server,group:r,chain:a}),l=uy(t,v.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:Wo()},u=await dt(
Kt(n,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function Ex(n){let e=await Cr(n,Tr(n.user,await Kn(n,Ks(n)))),t={kind:"Standby",value:null},
r=$t(n.user,e).signed(v.amendment,{...Lr(e),change:t}),s=await Kn(n,Ks(n),{kind:"DismissRiskingFork",value:r});if(s.last===e.last||s.provisions.standby)throw new D("StaleChain");await Ws(n)}async function Ox(n,e){
let t=Tr(n.user,(await Zt(n)).chain),{standby:r}=t.provisions,s=e?.server===r?e:await op(n,r),o=rp(n,t,Ts(t,s.server),{kind:"RescueAhead"});if((await Kn(n,Kt(n,s),o)).lastStrong!==t.lastStrong)throw new D(
"StaleChain")}async function sp(n,e,t=!1){let r={kind:t?"RescueRiskingFork":"Rescue"},{user:s,directory:o}=n,i=e??await op(n,bx(await In(n)));o.expect(0,[i]);let[a,c]=[Kt(n,i),o.chain],l=c?.owner===s.
key.public&&bx(c)===i.server,f=Tr(s,l?c:await Kn(n,a));if(f.provisions.standby===i.server)return la(n,a,f,r);if(f.current.server===i.server)return vf(n,i,r);throw new D("NoSuchTarget")}function bx({provisions:n,
current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return n.standby??(e.copied!==null&&s?e.server:null)}
async function op(n,e){if(!e)throw new D("NoSuchTarget");let t=f=>f.server===e,r=async()=>(await Zt(n)).homes.find(t)??Promise.reject(new D("StaleChain")),{directory:s}=n,[o,...i]=s.savedHints.filter(
t);if(!o)return r();let a={kind:"Chain",group:s.group,...s.held},l=await ut(f=>{let u=async d=>await Kt(n,d).call(a,{signal:f})&&d,h=d=>It(IS,f).then(async()=>u(d??await r()));return[Promise.any([u(o),
...[...i,null].map(h)]).catch(()=>null)]},ji,K())??o;return s.expect(0,[l]),l}var kf=class extends tf{handOff(e,t=[]){return xf(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return xf(this.parts,e,"Move",t)}moveDespiteLoss(e){return xf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return $d(this.parts,e)}async passOwnership(e,t){let r=async()=>{let o=e===this.id?await Cr(this.parts,(await Zt(this.parts)).chain):null,i=o&&$t(this.parts.user,o).signed(v.ownerChange,{...Lr(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,r());return e===this.id&&await Zt(this.parts).catch(()=>null)&&await Ws(this.parts),s}protectOwnership(){return Qi(this.
parts)}setStandby(e){return kx(this.parts,e)}standby(e){return Sx(this.parts,e)}rescue(e){return sp(this.parts,e)}rescueRiskingFork(e){return sp(this.parts,e,!0)}signRescueAhead(e){return Ox(this.parts,
e)}dismissStandbyRiskingFork(){return Ex(this.parts)}reopen(e){return vf(this.parts,e)}branches(){return xx(this.parts)}settle(e){return vx(this.parts,e)}setStandingOrder(e){return yx(this.parts,e)}};var Sf="ff".repeat(32);function ua(n){return BigInt(`0x${n}`)}function Ax(n){return n===Sf?null:(ua(n)+1n).toString(16).padStart(64,"0")}function Br(n,e,t,r,s=o=>o){let i=(Array.isArray(r)?r.map(h=>({
first:h,last:h})):[r]).map(({first:h,last:d})=>[ua(h),ua(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=v.mapLeaf(n),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return le;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=ua(v.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,g),k=y&&u(w+1n,d,g);return y&&k&&v.mapBranch([y,k])}}}return u(0n,ua(Sf),i)===t&&f===e.length?l:null}function Rx(n,e,t,r){let{operation:s}=e;x(r.kind==="Listing"&&s.kind==="List","Shape");let o=hn(n,v.ask(e),r.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=r,u=Et(a);x(i.length===1&&
Tn(u,i[0])&&u.stream===s.stream,"Head"),x(v.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let h={first:s.from,last:l},d=_S(f,c,h);x(d&&(t!=="Channels"||d.every(([p])=>ne(p))),"Rows");for(let[
,p]of d)typeof p=="object"&&"extensions"in p&&En(p.extensions);return x(d.length>0||l===Sf,"Range"),{statement:o,head:u,rows:d,next:Ax(l)}}function _S(n,e,t){switch(n.kind){case"Roster":return Mx(Br(Yn,
n.value,e.roster,t,Os));case"Bans":return Br(F,n.value,e.bans,t);case"Invites":return Br(Ha,n.value,e.invites,t);case"Channels":return Mx(Br(Da,n.value,e.channels,t,Mg));case"Timeouts":return Br(R,n.value,
e.timeouts,t)}}function Mx(n){return n?.every(([,e])=>zr(e.naming))?n:null}function Tx(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Qr(n,e,t)];x(r.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??r.after)&&ot(l,O.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[O.offers-1]?.circle??null}}function Cx({version:n,annex:e},t){return n>=ms&&(e.turn??-1)>t}function Lx(n,e,t){x(t.kind==="Verdicts","Shape");let r=hn(n,v.ask(e),t.value),{heads:s,verdicts:o}=r.value,[{operation:i},[a]]=[e,o];x(
s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&wr(n.group,f)===c?{statement:r,seal:null,creation:f}:
(x(f.content.kind==="Seal"&&f.author===n.tenures[l]?.key,"Seal"),x(Bt(f.author,zt(n.group,c,f),f.signature),"Seal"),{statement:r,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function Ix({group:n,operation:e},t){let r=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return r.every(o=>o===n);let s=new Set(e.channels.map(([o])=>o));return r.every(o=>!ne(o)||s.has(o))}function _x(n,e,{
settings:t,below_floor:r}){let[{joined:s},{citation:o},i]=[n.member,e.roots,ro(e.stream)];x(n.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),x(o>0n&&o<=n.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(r){let{commit:c,roots:l}=r,f=i==="SinceJoin"&&v.state(l)===c.header.state&&l.citation<=s;x(f&&gl(Et(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...n.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function ip(n,e){let{members:t}=n.roots,r=n.tree.size-qo(n.messages)-t;return{head:qi(n),settings:e,members:t,edits:r<0n?0n:r,tip:n}}function ha(n){return n.kind==="Read"?n.value:n.kind==="Members"?n.
want:null}async function da(n,e,t,r,s){let{operation:o}=e,i=ha(o);x(r.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=hn(n,v.ask(e),r.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=Mt(a).slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).map(C=>[
C.stream,C]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(C=>(x(C.kind==="Joined"||C.kind==="Refused","Shape"),C.kind==="Refused"?dr(C.value):null));x(new Set(c.map(C=>C.stream)).size===c.length&&
r.streams.length===c.length,"Shape"),p?x((c[0]?.stream??n.group)===n.group,"Shape"):x(i&&c.length===(ne(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),x(Ix(e,c),"Shape");let w=new ss(n),y=0,k,S=(C,te,Q)=>{
let{tip:U,commits:V}=HS(n,w,C,te,Q);x(Cc(C.settings)===U.roots.settings&&zr(...C.settings.namings),"Settings"),En(C.settings.extensions);let A=new Vr(C.settings.losses,Ie(n.current,0n));x(A.fits(U.tree.
size),"Settings");let P=ne(U.stream)?k:void 0,q=P?_x(P,U,C):US(e.user,U,C);return En(q.extensions),k??={tip:U,member:q},{tip:U,commits:V,numbering:A,member:q,admission:(P?.member??q).joined}},L=p?r.streams:
r.streams.slice(0,1);!p&&r.streams[1]&&S(r.streams[1],c[1],!1);let I=L.map((C,te)=>{let Q=c[te],U=Q&&m.get(Q.stream),V=U!==void 0&&Ow(U.window),{tip:A,commits:P,numbering:q,member:$,admission:oe}=S(C,
Q,V),ce=o.kind==="Members"&&!ne(A.stream)?o.users.map(xt=>v.mapPath(xt)):null,Oe=ce?Br(Yn,C.membership,A.roots.roster,ce,Os):[];x(Oe?.every(([,xt])=>zr(xt.naming)),"Rows"),En(Oe?.flatMap(([,xt])=>xt.extensions??
[]));let Be=d.get(A.stream);x(Be===void 0||$.floor<=Be&&Be<$.joined,"Membership");let st=p&&(A.stream===n.group||(U?.known??null)!==null),Ke=(C.settings.seal??$.floor)<$.floor,Ze=st&&!Ke?FS(n,w,A,C):null;
jS(A,$,C,t.get(A.stream));let Ge=P??(C.page?w.span(A,C.page.span,C.page.skips,V):[]),at=[...Ge],Dt=C.page?w.justify(A,C.settings,C.page,Ge):[];new ar().checkPage(n,{state:{tip:A,settings:C.settings},storedMember:$,
page:Ge});for(let xt of Ge)DS(n,xt,e.user,$,C.settings),x(xt.position===q.position(xt.index),"Seal");return(C.page||y<O.pagesWeight)&&qS(Ge,U?.window??wt(0),$.floor,A.tree.size),w.warrant(A.stream,$,[
...Ge,...Dt],C.warrants),C.page&&(y+=PS(C.page)),{tip:A,settings:C.settings,member:$,rows:Oe??[],numbering:q,seal:Ze,page:Ge,sent:at,admission:oe}});x(BS(r.streams.map((C,te)=>I[te]?.sent??[]))===f,"P\
ages");let T=I[0]?.page.at(-1);T&&s?.(T.position+1n);let W=await w.finish(),H=I.map(({tip:C,settings:te,member:Q,rows:U,numbering:V,seal:A,page:P,admission:q})=>({state:ip(C,te),member:jo(Q,V),storedMember:Q,
rows:U.map(([$,oe])=>[$,jo(oe,V)]),numbering:V,firstJoined:V.position(d.get(C.stream)??(ne(C.stream)?C.tree.size:Q.joined)),admission:q,seal:A&&W(A),page:P.map($=>W(NS($,V)))})),G=H.length===xs;return{
statement:a,refusals:g,streams:H,mayOmitCircles:G,disputed:[]}}function Bx(n,e){let t=n.streams.filter(e).map(({state:r})=>r.head.stream);return{...n,streams:n.streams.filter(r=>!e(r)),disputed:t}}function BS(n){
let e=n.map(t=>{let r=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),de(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(
t.length),withheld:r,skipped:s}:null});return e.some(Boolean)?v.pages(e):null}function NS(n,e){return n.purge===null?n:{...n,purge:e.position(de(n.purge))}}function PS({span:n,skips:e,purges:t}){return[
n,...t].reduce((r,{slots:s})=>r+s.length+1536,e.length)}function HS(n,e,t,r,s){let o=a=>{x(a&&Tn(Et(a),r),"Head"),x(Ns(a)===n.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;
return o(a),{tip:wd(n.group,a,or.EMPTY.fill(a.position,c),l)}}x(r&&t.page?.span.closing.length===0,"Head");let i=e.walk(r.stream,t.page,s);return o(i.commits.at(-1)?.header),e.checkUnderstood(),i}function US(n,{
roots:e,tree:t},{settings:r,membership:s}){let o=v.mapPath(n),i=Br(Yn,s,e.roster,{first:o,last:o},Os)?.[0]?.[1];x(i&&zr(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=r.full_since;return x(
a===null||a>i.joined||i.floor===a,"Membership"),i}function DS(n,e,t,r,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,n.current.number];if(!ne(i.stream)){if(o===r.joined)x(i.time===r.joined_at&&
Mr(e,t),"Membership");else if(o===r.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}}let l=e.position>=Ie(n.current,0n),
[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===Ns(i)>=c,"Seal")}function FS(n,e,t,{seal:r,settings:s}){let o=n.current.number;if(!r)return x(s.seal===null&&(t.stream!==n.group||o===0||n.current.
copied!==null),"Seal"),null;let i=e.single(t,r),{header:a}=i;return x(a.class==="Seal"&&Ns(a)===o&&a.position===s.seal,"Seal"),i}function jS(n,e,{known:t},r){r&&(x(r.position<n.tree.size,"Rollback"),!(r.
position<e.floor||Tn(qi(n),r))&&x(t&&gl(r,t,n),"Fork"))}function qS(n,e,t,r){let{start:s,end:o}=Fs(e,t,r),[i,a]=[n[0]?.index,n.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(Xi(e)||
a-i+1n===BigInt(n.length),"Skipped"),x(s<=i&&a<o,"Range"),x(Ds(e)?i===s:a===o-1n,"Range"),x(n.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function ap(n,e,t,r){let[{head:s},{joined:o}]=[n.state,n.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(n.page),s],l=a&&Mr(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:y}=await da(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(y[0]?.page??[]):void 0,S=k&&Mr(k,m.user);return x(S!==null,"Membership"),{statement:w,admitter:S}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:r});if(d(),!h.answer.admitter)throw new D("NoAccess");return h.answer.admitter}var KS=1e3;async function*Nx(n,[e,t],r,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(r.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
KS)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},y=n(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return y.catch(()=>{}),{start:f,take(){return p(),y.then(k=>({view:k,ahead:d}))}}};r.addEventListener("abort",c);try{for(let f=e,u;f<i;){r.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=qe(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{r.removeEventListener(
"abort",c),c()}}function cp(n){return n instanceof De&&["Rollback","Fork"].includes(n.failure)}function Px(n,e){return n instanceof se&&Ft(n.errors).some(t=>t instanceof De&&t.failure===e)}function lp(n){return n instanceof
ze||n instanceof se&&Ft(n.errors).some(cp)}var pa=class extends Error{};async function Hx(n,{readAt:e,sealOf:t}){let{state:r,storedMember:s,page:o}=await e(n.position);if(n.position<s.floor||o.some(({
id:h})=>h===n.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,r.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Ns(d.header)>n.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(n);if(d&&Cx(d,n.tenure))return{stream:n.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new pa;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==n.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(n.position>a)return f;let u=await i(n.position);
return u&&u.id!==n.id?f:null}function Ux({value:n,signature:e}){let t=sh(n.heads).slice(0,-1),r=new Map(n.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=r.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??le),a=[...n.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...n,heads:n.heads.slice(o,o+1),verdicts:a},signature:e}}}var $S=3,WS=2*xs;function Dx(n){let e=n.hidden().map(t=>t.filter(({isOwn:r})=>!r));GS(n,e.filter(t=>t.length>0))}function Fx(n,e){let t=new Map;for(let r of n.hidden().flat()){let s=r.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Nt(o,v.statement,s)?Ux(s):null)}r.statement=t.get(s)?.(r)??s}}}function GS(n,e){let t=e.reduce((s,o)=>s+o.length,
0),r=$S*Math.max(e.length,WS);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=r||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=n.floor(i.stream);VS(n,
o),n.add({stream:i.stream,position:i.position,id:le,tenure:a}),n.setFloor(i.stream,c),t-=o.length-1}}function VS(n,e){let t=new Set(e);e[0]&&n.remove(e[0].stream,r=>t.has(r))}var zS=1e3,fp=wt(0),jx={joins:[],tail:null,expected:[],windowOf:()=>fp},Ef=class n{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=O.
slots;constructor(e,t=new Ko){this.requester=e,this.cursors=t,this.checks=new $o(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,r]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=r.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...r].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:r,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:r}=oa(e);for(let s of t)
this.hold(s);for(let s of r)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:r},s]=[oa(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...r].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,r=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||r.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:r}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),r.add(s)),r.remove(e,o=>o.position<t&&!this.lasts(o)),t===Or){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}r.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:r,tail:s},o){let i=[...this.channels].sort().map(l=>[l,s??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].filter(l=>!ne(l)),c=()=>[
...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:r,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){let{disputed:r}=this.requester.
ledger;for(let[s,o]=[new Set(r.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...r.keys()].filter(c=>!s.has(c));if(a.length===0||!lp(i)||this.rewinds>o)throw i;for(let c of a)
s.add(c)}}async confirmed(e,t,r=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof se?new tr(u):u}),{answer:a,breaks:c}=i.value,[l]=a.streams,f=e.joins.
some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;try{this.has(h)||await this.
admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Ds(d)||ne(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!ma(d)||r.includes(h)&&c===this.requester.
breaks)throw d;return this.confirmed(e,t,[...r,h])}}return i}async admit(e,t,r,s){let{head:o}=e.state,i=await ap(e,t,this.requester,s);if(t!==this.requester.breaks)throw new D("NoAccess");i!==this.requester.
userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:r.value.tenure,statement:r},void 0,e.page)}async probe(e){let{value:t,hangUp:r}=await this.open(jx,{signal:e});return r(),t.answer}async read(e,t,r,s=!1,o={}){
let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,kd(t,f=>c.index(f)),r,{isGap:s,...o});if(i.every(f=>l.
numbering.index(f)===c.index(f)))return l}throw new se([new nt("the group's authority",new De("Settings"))])}async readIndexes(e,t,r,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,r,s);try{
return await this.checkReceipts(i,r),await this.checkFloor(i,o,t,r),i}catch(a){if(!ma(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,r,s)}}async checkFloor(e,t,r,s){let[{stream:o,position:i},
{floor:a,joined:c}]=[e.state.head,e.storedMember];if(ne(o)){a>Fs(r,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}r.kind==="MessagesBefore"&&e.page.length>0||a<=Fs(r,0n,i+1n).start||this.admitted.
get(o)===c||(await ap(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},r,s){if(this.ownJoin===t)return;if((await this.readPage(e.tip.
group,{kind:"From",start:t,count:1},s)).admission!==t||r!==this.requester.breaks)throw new D("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,r){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.
floor(e);return s.within(e,i,Or).length<X0?null:s.oldestWindow(e,i,Or)};try{return await this.readReceipts(e,Or,o,t,r)}catch(i){if(!ma(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.
snapshotOf(jx,{signal:t})).hangUp(),await this.readReceipts(e,Or,o,t,r),!0}}checkReceipts({state:{head:e},storedMember:t},r){return this.checkReceiptsIn(e.stream,t.floor,e.position,r)}async checkReceiptsIn(e,t,r,s){
let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,qe(o.floor(e),t),r);await this.readReceipts(e,t,i,s)}readReceipts(e,t,r,s,o){let i=c=>async l=>{let{floor:f}=(await this.readPage(e,c,l)).storedMember;
if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new D("NoAccess")},a=()=>{let c=r();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,r,s={}){let[o,i]=[Math.min(t.count,
this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.snapshot(l,{...s,signal:r,heard:c});return u(),o===this.
pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,O.slots)),f.answer.streams[0]}catch(l){let f=Math.floor(a/O.bodyBytes);if(!(l instanceof se)||f===0||o<=
1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},r,s)}}pages(e,t,r,s,{isGap:o=!1,ofMessages:i=!1}={}){return Nx((c,l,f)=>this.read(e,c,l,o,f),
[t,r],s,{isGap:o,ofMessages:i})}async members(e,t,r){let s=new Map;for(let o=0;o<t.length;o+=O.namedUsers){let i=t.slice(o,o+O.namedUsers),a=()=>({kind:"Members",want:this.want(e,fp),users:i}),{value:c,
hangUp:l}=await this.snapshot(a,{signal:r});l();let f=c.answer.streams[0];await this.checkReceipts(f,r);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,r){let s=le;for(;s!==null;){let o={kind:"\
List",stream:e,map:t,from:s,rows:zS},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let w=Rx(p,m,t,g);return a===this.requester.breaks&&
qx(c,[w.head]),w},{value:f,hangUp:u}=await this.requester.ask(o,l,{signal:r}).catch(p=>this.yieldToSeals(p,r,e));u(),this.checkUndisputed(e);let h={...f.answer.head,tenure:f.chain.current.number,statement:f.
answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,r);let d=this.requester.losses.numbering(e);d.base!==Ie(f.chain.
current,0n)&&({numbering:d}=await this.read(e,fp,r)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:d},s=f.answer.next)}}async*offers(e){let t=le;for(;t!==null;){let{value:r,hangUp:s}=await this.
requester.ask({kind:"Offers",after:t},Tx,{signal:e});s(),yield*r.answer.offers,t=r.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,r){let{
chain:s,ledger:o}=this.requester;if(!s||!lp(e))throw e;r&&this.checkUndisputed(r),Px(e,"Fork")&&await this.seekProof(t);let i=new n(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&
!o.disputed.has(h),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof ze?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={
kind:"Seal",stream:h,tenure:d,shown:p??null},{value:g,hangUp:w}=await this.requester.ask(m,Lx,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(
h,{kind:"From",start:m,count:1},t),sealOf:f},p=0n;try{for(let m of c.filter(g=>g.stream===h)){p=m.position;let g=await Hx(m,d);if(!g)continue;let w=c.map(y=>y.tenure===m.tenure?o.beyondSeal(s,y,g):null);
l.push(new ze(w.find(Boolean)??null)),this.giveUp(m,qe(m.position,g.position),i.heads.get(h));break}}catch(m){if(ma(m))continue;if(m instanceof pa){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===
0)throw m;break}}throw r&&l.length===0&&this.checkUndisputed(r),o.proof?.tenures.every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new ze(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??
e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new ze(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,r=Bx(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??
-1n));for(let s of t.keys())r.disputed.includes(s)||t.delete(s);for(let s of r.disputed)this.hide(s,Or);return r}async seekProof(e){let{requester:t,heads:r}=this,s=async(o,i,a)=>{let c=await da(o,i,new Map,
a);return t.ledger.keepProof(o,r,a),c};for(let{stream:o,position:i,statement:a}of[...r.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};
try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!ma(l))return}}}giveUp({stream:e,tenure:t},r,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(
e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(r)),this.rewinds++}crossLoss(e,t){let{ledger:r,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...r.
receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,r])l.clear();this.ownJoin=null;let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.
loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ie(i,0n))}snapshot(e,t){let r=e(),s=ha(r)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,{linked:t,turn:r,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:T})=>!o.disputed.has(T),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,
T])=>a(T))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,
m=()=>{let T=gx([...f.values(),...u].filter(({stream:C})=>C===(ha(l)?.stream??C))),W=[...new Set(T.flatMap(({statement:C})=>C?.signature??[]))],H={salt:rn(16),signatures:W},G=Yd(H);return p.set(v.nonce(
G).slice(0,32),{named:T,precedents:H}),G},g=new WeakMap,w=async(T,W,H)=>{try{let G=await da(T,W,f,H,t);return qx(u,G.statement.value.heads),g.set(G,H),G}catch(G){if(!cp(G))throw G;o.keepProof(T,f,H);let C=p.
get(W.nonce);throw C&&o.keepRollback(T,C.named,{ask:W,precedents:C.precedents},H),G}},y=await this.requester.ask(d,w,{...s,secret:m}).finally(()=>r),{chain:k}=y.value;if(k.current.record!==this.requester.
chain?.current.record)return y.hangUp(),this.continuation(e,s);let S=l.kind==="Open"?this.withoutDisputed(y.value.answer):y.value.answer,{statement:L}=S;try{let T=ha(l);T&&this.checkUndisputed(T.stream);
let W=S.streams.flatMap(({page:H})=>H);o.record(k,L,W);for(let H of S.streams)o.hindsight.checkPage(k,H)}catch(T){throw y.hangUp(),T instanceof De?new se([new nt("the group's authority",T)]):(o.keepProof(
k,f,g.get(y.value.answer)),T)}let I=l.kind!=="Open"||this.hasRoomFor(L.value.heads);for(let{state:T,storedMember:W,page:H,numbering:G}of S.streams){let{survivors:C,rewind:te}=this.requester.losses.follow(
k,T.head.stream,G);for(let V of C)i.add(V);te!==null&&this.cursors.renumber(T.head.stream,te);let Q=T.head.stream!==k.group&&!ne(T.head.stream);if(!I&&Q&&!this.has(T.head.stream))continue;let U=f.get(
T.head.stream);this.hide(T.head.stream,W.floor),i.trees.set(T.head.stream,T.tip.tree),this.hold({...T.head,tenure:k.current.number,statement:L},U&&U.position>=W.floor?U:void 0,H)}if(l.kind==="Open"){let T=new Set(
S.streams.map(({state:H})=>H.head.stream)),W=H=>T.has(H)||ne(H)&&T.size>0;for(let{stream:H}of[...f.values(),...u])W(H)||this.hide(H,Or)}return Dx(i),Fx(i,k),{...y,value:{answer:S,chain:k,breaks:h}}}hasRoomFor(e){
let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:r})=>r)).size<=xs}};function ma(n){return n instanceof D&&n.refusal==="NoAccess"}function qx(n,e){
let t=new Map(e.map(({stream:r,position:s})=>[r,s]));for(let{stream:r,position:s}of n)x(s<=(t.get(r)??s),"Rollback")}var Of=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,El),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:r}=this.parts.requester,s=r.find(Ct(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:r,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[r,this.listed(e)];if(!l)return null;c.change(l,r.fates.judging("Waiting"));let f=await i.
rounds(new Rr(r,l)).catch(d=>{throw d instanceof cn&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw Mn(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new kt(u.status.quota);let h=(await s.probe(K())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new jt([u.addressed??e.addressed],new D("DeadlinePassed")):h.includes(o.
group)?new D("NoAccess"):new On}};var XS=n=>["Lied","Declined"].includes(`${Nc(n)}`),Af=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:r,user:s}=this.
router;e.kind==="Chain"&&r.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===r.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:r,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?r.show(s):Xy(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:r}=this.router,s=o=>e.call({kind:"Chain",group:r.group,...r.held},o);for(;;){
await It(O.idleStatusRepeatMs+O.statusPeriodMs,t);let{outcome:o}=await un(s,Fn(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),r=i=>this.time(null,i,e),{outcome:s,
errors:o}=await un(r,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let r=new AbortController;this.homeHasSpoken=It(O.firstStatusMs+
e.path.timeoutMs(),r.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(r.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await un(
a=>this.time(e,{...a,isInterim:s},t),t,K());r.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,r){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,r),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,r)}}async search(e,t){let{router:r}=this,{directory:s,user:o}=r,{signal:i}=this.renew(),a=r.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new nt(`${l.addresses}`,"no answer")]);let{outcome:h,errors:d}=l?await un(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&h==="Answered"&&r.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===r.authority?.server&&r.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!r.authority&&r.failHopeless(m=>s.usable?XS(m):!!Mh(this.sourceErrors)),r.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){
let[{authority:e,user:t},r]=[this.router,this.challenge];if(!e||!t.home||!r)return;let s=t.home.at(r.address);await un(async i=>{let{first:a}=await e.call({kind:"Attest",value:r.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Fn(0),K()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Mf=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,r,s){this.router=e,this.request=t,
this.terms=r,this.caller=s,r.signal.addEventListener("abort",this.abort)}send(e,t){let r=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),r&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new Uo)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,r){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new nt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:r,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e==="Dire\
ct"&&this.tell(e,"Overloaded"),silent:()=>{i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(r.aborted||!(h instanceof se))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.
corroboration.takeStaples(t,e,c,f.staples),f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),r),e==="Direct"&&await s.errands.homeHasSpoken,r.throwIfAborted(),f.kind===
"Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(u);try{let h=await a.accept(f);if(r.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){r.aborted||this.fail(e,[new nt(u,h)])}}discard(e,t,{
address:r,first:s}){this.drop(e),this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([r]),this.fail(e,[new nt(r,new Error("its tenure has ended"))])}win(e,t,r,{address:s,next:o}){let{router:i}=this,
a=e==="Direct"&&this.calls.Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,
isViaHome:e==="Home",hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(r.at(s),d),d=>(l(),r.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(
({hangUp:p})=>p(),()=>{}))).catch(d=>{if(d instanceof Uo)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&r.avoid(s),this.fail(e,
[new nt(s,c)]),this.hangUp()}})}heed(e,t,r){let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.kind==="\
Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new nt(r,"it cannot reach the group's authority")]);let i=s.directory.
usable&&!s.authority;["CutOff","Congested"].includes(t.value.kind)&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,r)}isExcusedBy(e){let[{directory:t,guessTime:r},{purpose:s}]=[this.
router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&aw(t.chain,e,r())}fail(e,t,r=Nc(t)){this.calls[e]?.abort(t[0]),this.errors[e]=t,this.router.errands.help(e,r),this.
tell(e,{Failed:r==="Unavailable"&&this.terms.isGap?{Busy:0}:r}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",
request:this.request,way:e,news:t})}};var YS=1.5,Rf=class{user;directory;askTime;guessTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,r,s){this.user=e,this.directory=t,this.askTime=r,this.guessTime=s,this.id=e.dispatcher.
add(this),this.errands=new Af(this),this.corroboration=new sf(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[
...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??
null)}exchange(e,t,r){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?YS:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.
hold(this);this.exchanges.set(f,new Mf(this,f,{...t,lane:e,attempt:r},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){
this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){
let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(
t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:r}=this,s=`${t.tenure} ${t.usable?.current.
key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},r?.name!==s?this.tell({type:"Moved",is_located:e!==null}):r.hints!==t.hints&&this.tell({type:"Hinted"}),r?.authority?.server!==e?.
server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();r?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:r,probeErrors:s,sourceErrors:o}=this.errands,
i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...r.filter(({cause:c})=>it(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.
current.server;return As(i,t.length>0?t:a?e:[])}};async function Kx(n,e,t,r){x(r.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=r.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=wl(n,r.statement);x(o===null,"OtherRequest");let l=new ss(
n),f=[],{tip:u,settings:h}=a,d=u.tenure;for(let g of r.steps){if(g.kind==="Slots"){let w=l.link(u,g.value,O.slots-f.length);for(let y of l.isBeyond?[]:w.commits)Ld(y,h),Id(y,h),y.entry&&(h=Jl(h,y.entry,
y.index)),d=y.header.tenure,f.push(y);u=w.tip}else u=l.skip(u,g.value,e);x(l.isBeyond||Cc(h)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&Tn(qi(u),s[0]),"Head"),x(i>=d,"T\
enure"),l.checkUnderstood(),En(Ec(c.value)),_d(f),x(zr(...h.namings),"Settings"),new ar().check(n,f),l.warrant(u.stream,null,f,r.warrants);let p=await l.finish(),m=Gw(f).filter(({header:g})=>e!=="Head\
s"||g.class!=="Message");return{statement:c,commits:m.map(p),state:ip(u,h)}}var Tf=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let r=e.saved();for(let[s,{messages:o}]of[...r.cursors,...r.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(r=>r>de(r))||[...t.trails.values()].some(r=>r.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new js(t).settleUnseen(Ad(e)))}settle({
streams:e},t,r){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,r));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(Ad(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:r,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=rt(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=qe(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(r.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?jn(s):p[1];this.group.rewind(a,qe(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*$x(n,e,t,r){let s=n.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},r,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function ga(n){return JSON.stringify(n,function(e,t){let r=this[e];return typeof r=="bigint"?{$u64:String(r)}:r instanceof Uint8Array?{$bytes:Zh.encode(r)}:r instanceof Map?{$map:[...r]}:t})}function up(n){
return JSON.parse(n,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?Zh.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var JS=3e4,Cf=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,r){this.reader=e,this.signal=t,this.wake=r,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),JS));let r=t&&ga(t);!this.isAnnounced&&(r===null||r===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[r,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var ZS=800,Wx=n=>n.filter(({header:e})=>e.class==="Message"),Gx=n=>Wx(n).filter(({entry:e})=>e);function Vx(n,e){let t=Wx(e);return t.length<n.count||2*Gx(e).length>=n.count?Aw(n,e.filter(({header:r})=>r.
class!=="Purge").length,t.length):e.find(({position:r})=>r===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,ZS-t.length),0)}function zx(n,e){let t=Gx(e).at(-n.count);return t?
e.slice(e.indexOf(t)):e}var Lf=1e4,QS=2e3,If=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Lf*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+nf.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof ze)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof ze)throw s.error;if(!(s.error instanceof se))return null;this.isAnswered=!1;continue}if(eE(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Lf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Mo;let r=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=r),r>=this.due&&(r-(this.underWay[0]?.began??r)>Lf&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(ne))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:r,newestReceipt:s}=this,o=r!==null&&t(r.head);return o&&r.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:QS}:null,null],o)}isMet({heads:e,
tenure:t},r){let s=({stream:o,position:i})=>{let a=r.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>r.has(o)).length>=r.size}async check(e,t){
let{reader:r,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+O.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...r.heads.values(),...s.ledger.receipts.all()],f=[...r.heads.values()].
filter(({stream:d})=>!ne(d)||t.includes(d)),h=await s.ask(yd(f,t),(d,p,m)=>fw(d,p,f,m),{signal:i,purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);
let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:w})=>!s.ledger.disputed.has(w));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof ze)&&
this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.
now()+Math.max(Lf,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function eE({heads:n},e){let t=new Map(n.
map(r=>[r.stream,r]));return e.some(r=>{let s=t.get(r.stream);return s!==void 0&&s.position<=r.position&&s.id!==r.id})}function Xx({floor:n,first:e,joined:t,end:r},s,o,i){return s&&!s.isLeft?{kind:de(s.commits)>0n&&s.commits<n?"Returned":"Continued",cursor:ud(hd(s,n),r)}:s?{kind:"Entered",cursor:s.messages>r?jn(t):hd(
s,n)}:o?{kind:"Entered",cursor:jn(qe(i,e))}:{kind:"First",cursor:jn(i)}}var tE=new TextDecoder("utf-8",{ignoreBOM:!0});function _f({header:n,stream:e,position:t,entry:r}){return r?.content.kind!=="Message"||r.content.content_type!=="text/plain"?null:{id:n.author,stream:e,
position:t,author:r.author,text:tE.decode(r.content.body)}}async function*Yx(n,e,t){for await(let r of n){for(let s of r.kind==="Commits"?r.commits.flatMap(o=>_f(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var hp={least:16,most:200,together:256},nE=4096,Bf=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:r}=e;if(r.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new Tf(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?wt:Ew)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new If(e,()=>this.wake()),e.spotChecks=this.spotChecks,
this.offers=new Cf(r,this.closed.signal,()=>this.wake()),e.renew=()=>this.round.abort(),r.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("a\
bort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),r.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:r,directory:s}=this.parts;this.opened?.
hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>r.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Ds(u)&&i>nE?{...u,count:0}:u,
f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof se)||i<O.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.
value.answer),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of Xi(this.screen)?f.value.answer.streams:[]){let{stream:h}=u.state.
head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},r]=[e.state.head,e.member.floor];for(let{page:s}=e;;){let o=Vx(this.screen,s),i=s[0]?.
position??Xo(e);if(o===0||i<=r)return s;let a={kind:"MessagesBefore",start:r,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof D)||Jx(l))throw l});if(c?.
page.at(-1)?.index!==de(i)-1n)return s;s=zx(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:r}=this.cursors;if(!r){let o=t.map(i=>[i.state.head.stream,this.start(i).
cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,r));return{snapshot:e.value.answer,texts:()=>Yx(s,this.cursors,this.parts.keeper),spotCheck:()=>this.
spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);
if(!t)return this.screen;let r=Math.floor(hp.together/this.cursors.count),s=Math.min(Math.max(r,hp.least),hp.most),o={start:de(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messag\
es"?{kind:"MessagesFrom",...o,end:rs}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let r=this.cursors.get(e);return this.breaks!==this.parts.directory.
breaks?!0:this.mode==="Heads"||r===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(r))<t}async*tellLost(e,t,r,s){let o=r!==this.breaks,i=o?this.parts.requester.fates.lost():[],
a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=r>0||t.current.loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.
persist(),[this.breaks,this.cursors.loss]=[r,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",...l};c&&this.cursors.confirmLosses();for(let l of a)yield{
kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let r=typeof t=="function"?t():t;"commits"in r&&this.cursors.noteDelivery(
r.stream,r.commits),"notices"in r&&this.cursors.noteDelivery(r.stream,r.notices),yield r,this.cursors.confirm()}}async*events(e,t){let r=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{r??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(r.value,t||r!==e);if(this.followed.size===0)return;i&&(yield*this.tail(r)),r.end()}catch(i){if(!this.round.signal.aborted){if(Jx(i))throw i;r?.end(
i),yield{kind:"Reconnecting",cause:i},r||await It(Ls(++s),this.round.signal).catch(()=>{})}}r?.hangUp(),[r,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},r=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,r])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:r},s){let[{cursors:o},i]=[this,G0(this.mode,s)];this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,r,s),this.
followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=e.streams.map(u=>({view:u,...this.
start(u)})),c=new Set([...this.followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??jn(0n);if(m.commits<p)for(let g of o.
trailsOf(d,h.commits))g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):r===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(
u),{kind:"StreamRemoved",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=a.filter(({kind:u})=>this.isNewestFirst&&u!=="First");yield*$x(
f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},m]=[u,this.screens.get(u.state.head.stream)],g=this.nextOf(h);if(this.mode==="Heads"&&!(m?.[0]&&
m[0].position<=g))continue;let w=i==="Full"?void 0:Ww(m??[]),y=w&&(c.has(w.stream)||w.position>u.firstJoined);for await(let k of this.backlog(u,y?[]:m??u.page,g)){let[S,L]=[k.slice(0,w?k.indexOf(w)+1:
0),g];if(w&&S.length>0&&(yield()=>this.deliver("Full",S,d,L,w),[k,g]=[k.slice(S.length),p.renumbered(w.position+1n)],k.length===0))continue;let[I,T]=[g,k.at(-1)];if(!T||this.wouldSkip(T.stream,I))return!1;
yield()=>this.deliver(i,k,d,I,T),g=p.renumbered(T.position+1n)}if(g<Xo(u))return!1}return a.some(({view:u})=>this.wouldSkip(u.state.head.stream,Xo(u)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:r,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=Xi(this.screen)?this.screens.get(o)?.[0]?.position??Xo(e):s.position(Fs(this.screen,e.storedMember.floor,i+1n).start),c={floor:r.floor,
first:e.firstJoined,joined:r.joined,end:Xo(e)};return Xx(c,z0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,r){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,
this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=r),Xo(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(r,a[0]?.position??c),[a],i(l,c)],u=r;for(let h of f)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,r,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>Mr(w,c)||w.entry&&
Ic(w.entry)===c,f=t.filter(w=>this.mode==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??jn(s),h=W0(u,e,s,a+1n,f);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.
noteCommits(this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>V0(u,h,w.position,d(w)))),m=({isSkippable:w,entry:y})=>!w||
y&&Ic(y),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:r}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.
move(e,t&&Do(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:r}=this.round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.
poll(this.followed,r);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});
let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await Rn(a,o,r);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,
requester:r,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?O.idleStatusPeriodMs:O.statusPeriodMs),
f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new _e(l.value);
if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Of\
fers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.
kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Kx(f,this.mode,this.followed,l);if(this.breaks!==t.breaks)return;let{stream:p}=d.head;r.ledger.record(f,u,
h),r.ledger.hindsight.check(f,h);let m=(this.followed.get(p)??d).head,[g,w]=[Ie(f.current,m.position+1n),Ie(f.current,d.head.position)];this.followed.set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},
m,h);let y=h.find(({entry:k})=>k&&Ic(k)===o.key.public);if(this.wouldSkip(p,g))return;if(y){let k=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,k,d,g,y),this.spotChecks.noteRemoval(Pl(y));
let S=p===t.group?[...this.followed.keys()].filter(ne):[];for(let L of[p,...S])yield()=>this.remove(L)}else g<=w&&(yield()=>this.deliver(this.mode,h,d,g,{stream:p,position:w}))}}};function Xo({state:n,
numbering:e}){return e.position(n.head.position+1n)}function Jx(n){return n instanceof D?n.refusal!=="NoAccess":Ah(n)||[An,Xt,Pt,ze].some(e=>n instanceof e)}var Nf=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(r=>(r!==null&&r!==this.written&&this.state.merge(r),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Gn=class n extends kf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,r,s={tenure:0}){super(),this.id=t,re(b,t);for(let p of r)re(Ae,p);let o=new Fo(e,t,p=>xd(
this.parts,p).length>0);o.expect(0,r),o.want(s);let i=new Rf(e,o,(p,m)=>a.askTime(p,m),()=>a.time.guess()),a=new wf(e,o,i),c=new Ko,l=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&this.rival;return{
text:of(m?{...m,...this.savedWrites()}:this.savedHandled(c.saved("released"))),done:()=>a.record.noteStored(p)}},f=new Nf({merge:p=>this.merge(p),write:l,releaseCursors:()=>c.release()}),u=p=>{for(let m of this.
onActed)m(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()},d={user:e,directory:o,requester:a,reader:new Ef(a,c),cursors:c,keeper:f,reached:h,hastenOutbox:()=>this.outbox.hasten()};this.parts=Object.
assign(d,{courier:new Ll(d),erasures:new Kl(d)}),this.repeats=new Of(d),this.outbox=new Yl(d),this.writer=new ef(d,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(p,m),this.outbox.hasten()}}static restore(e,t){
let r=qd(t),s=new n(e,r.group,r.hints),{directory:o,reader:i,cursors:a}=s.parts;r.chain.records.length>0&&o.learn(r.chain);for(let[c,l]of r.silences)o.silences.set(c,l);i.restore(r),s.parts.requester.
losses.merge(null,r.losses),a.merge(r);for(let[c]of r.cursors)ne(c)&&i.channels.add(c);return s.parts.requester.record.merge(r.record),s.parts.requester.erased.merge(r.erased),s.markers=r.markers,s}save(){
return this.parts.cursors.confirm(),of(this.savedHandled())}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.
record.saved()),e.parts.requester.erased.merge(this.parts.requester.erased.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){ry(this.parts.requester.record,e)}persist(){return this.
parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:r,directory:s}=this.parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>n.restore(e,of({...this.savedHandled(),
...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.snapshot(),await t.persistRecord()},fates:r.fates,losses:r.losses}}savedHandled(e=this.parts.cursors.saved()){
let{directory:t,reader:r}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,silences:[...t.silences],...r.saved(),...e,losses:this.parts.requester.losses.saved(),...this.savedWrites()}}savedWrites(){
let{record:e,erased:t}=this.parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers}}merge(e){let t=qd(e);if(t.group!==this.id)throw new RangeError("that is another group's saved\
 state");this.parts.requester.record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=vr(this.markers,t.markers),this.rival=null;try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof yr&&(this.rival=t),i instanceof yr||i instanceof er)return;throw i}let[{chain:r},{losses:s}]=[this,this.parts.requester],o=r?.tenures.findLast(
({record:i})=>r.hashes.indexOf(i)<t.chain.records.length);this.parts.cursors.merge(t,s.merge(r,t.losses)),r&&o&&!r.continues(o.record)?s.setAside(r,[...t.heads,...t.receipts]):this.parts.reader.merge(
t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.
evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,r=>r.locate()))??this.parts.directory.locate()}async join(e,t={}){let{user:r}=this.parts,s=Rd(e,r.key.public);await this.reachTenureOf(
e,i=>i.parts.reader.probe(t.signal??K()),!0),await this.writer.endLateLeaves(e);let o=s.map(([i,{invite:a,proof:c,pass:l}])=>{let f=i===this.id?{name:r.name,home:r.home?.server??null}:{name:"",home:null};
return this.parts.requester.signEntry(i,{kind:"Join",invite:a,proof:c,profile:f},0,void 0,{pass:l})});return this.follow(t,o)}async preview(e,t){let r=Rd(e,this.parts.user.key.public).find(([i])=>i===
this.id)?.[1];if(!r)throw new D("InviteInvalid");let{value:s,hangUp:o}=await this.parts.requester.ask({kind:"Preview",value:r},dw,{signal:t});return o(),s.answer}resume(e={}){return this.follow(e,[])}get followed(){
return this.parts.reader.channels}followChannel(e){let{channels:t}=this.parts.reader;if(re(b,e),!ne(e))throw new D("Misplaced");if(!t.has(e)){if(t.size>=O.channels)throw new D("TooLarge");t.add(e),this.
parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(e)&&(this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([r,{
messages:s}])=>({stream:Io(r),next:s,time:0}));this.markers=vr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}firstUnread(e){return Vl(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){
let e=await this.parts.reader.probe(K());return await this.parts.erasures.review(e),e}read(e,t){return this.parts.reader.read(e,t,K())}async*pages(e,t=0n,r=2n**53n){yield*this.parts.reader.pages(e,t,r,
K())}async*messages(e,t=0n,r=2n**53n){for await(let s of this.parts.reader.pages(e,t,r,K(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let r of t)
re(B,r);return this.parts.reader.members(ne(e)?this.id:e,t,K())}async*list(e,t){for await(let{rows:r,numbering:s}of this.parts.reader.list(e,t,K()))for(let[o,i]of r)yield[o,ew[t](i,s)]}async own(e,t){
let{value:r,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},hw,{signal:K()});return s(),r.answer.own}offers(){return this.parts.reader.offers(K())}lost(){return this.parts.requester.
fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return py(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({
signal:K(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:Vn(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(
e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,r=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(
e)){let a=new n(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),$i(this.parts,a.parts.directory.known,r)}return o.expect(0,e.hints),
i}async follow(e,t){let r=new Bf(this.parts,e),s=async o=>{let i=await r.open(o);return ey(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let l=0;l<na;l++){
let{refusals:f,statement:u}=i.value.answer,h=o.map((d,p)=>{let m=zo(f[p]??null)?d.entry.annex.turn:tc(Mt(u)[p]),{content:g,annex:w,deadline:y}=d.entry,k=f[p]==="WrongTurn"&&m===w.turn?y:0,S=f[p]==="De\
adlinePassed"&&(w.pass??1/0)<=y,L={after:k,pass:w.pass,isOver:S};return m===null?d:this.parts.requester.signEntry(d.stream,g,m,void 0,L)});if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(o)}let{streams:a,
refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!r.lost.hasUntold(i.value.chain)))throw o[0]&&c[0]?Mn(o[0],c[0]):new D("NoAccess");return await dy(this.parts,i.value.answer),r.session(i)}catch(o){throw r.
close(),o}}};async function Zx(n,e){let t=new Gn(n,e.group,e.hints,e),r=()=>{let l=new Fo(n,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[r(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??As(p);return{server:h,addresses:d,isHome:l===n.home,elapsedMs:performance.now()-u,tenure:m}},o=r().searchLinks().
filter(({addresses:l})=>`${l}`!=`${n.home?.addresses}`),i=await Promise.all([...n.home?[n.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):As(a);return{sources:i,chain:t.chain,authority:c}}var rE=4,sE=500,Pf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,r,s,o){
this.kind=t,this.limit=r,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(Zr,Math.floor(this.
limit/2))}turn(e,t,r=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",r,r,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),sl)*i/100);this.grace=t===
"Home"?Math.min(s(20),ol):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(rl):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Fn(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let r=this.limit<1/0?Math.min(Math.floor(t/rE),
this.limit-this.earned):0;this.leaveAt+=r,this.earned+r>=sE&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=r),[this.earned,this.silentAt]=[this.earned+r,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),Math.max(this.leaveAt,
e)]}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Hi.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Di\
rect"&&(this.isLost||this.isDoubted(e))}};var oE=[6e5,66e4],wa={brief:1e3,free:3,most:1e4};function Hf(n,e,t){return{until:n.after(e),cause:t}}function dp(n,e){return e==="Home"?n?.cause==="Delay"?null:n:typeof n?.cause=="object"?{...n,cause:"\
Fault"}:n}var Uf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,r){
[t.way,t.state,t.at,t.isLost]=[r,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],r==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.
hasSearched,this.excusedSince]=[!1,null],r==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=r!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){this.excusedSince??=
e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+sl&&t.excuse(e.now+id)}fail(e,t,r,s){let{way:o,state:i,at:a,pauseMax:c}=r,l=e.now;if(typeof s=="object"){let u=o==="Home"&&e.now<r.excusedUntil;
l=e.afterBackoff(++r.refusals,c)+Math.min(s.Busy,(u?2:1)*Zr),u&&(r.excuse(l+Fn(0)),r.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){let u=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.
due&&(this.crowded={count:this.crowded.count+1,due:e.after([u,2*u])})}else s==="Declined"||s==="Lied"?r.barred.add(o):s==="Disowned"?r.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,
c);[r.state,r.at,r.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"||s==="Crowded"?r.hope=l:o==="Direct"&&(r.isLost=!0),o==="Home"&&s==="Unavailable"&&(r.heldAt<1/0&&(r.heldAt=Math.min(r.
heldAt,e.after(rl))),r.isHomeUnwell=!0,r.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||
s==="Declined"?Cs:null;if(s==="Lied"&&(f=oE),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&e.now<a+wa.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=
wa.free&&e.now>h+wa.most&&(f??=Cs)}o==="Home"&&f&&(this.detour=Hf(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let r of this.all)r.state!=="Open"&&(r.barred.delete("Direct"),r.way==="Direct"?r.turn(
e,"Direct"):r.isLost&&r.silentAt===1/0&&([r.state,r.at]=["Due",e.now]),r.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,
heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),
this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+ol];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(od)};for(let r of this.all)r.isDoubted(e)&&(r.isLost=!0)}searched(e,t,r){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=r?0:s.source+1,!r)return;this.hasSearched=!0;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)
i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),r=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:r("si\
lentAt"),isHeld:r("heldAt")}}send(e,t,r){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=Hf(e,Cs,"Delay"));let o=this.detour??r,i=t&&!o?"Home":"Direct";this.isStuck=
!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.
isLocated&&c.isStuck(e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=l==="Direct"&&e.now<this.crowded.due,u=f?Math.max(c.
at,this.crowded.due):c.at;f&&this.hasSearched&&c.excuse(u+id);let h=c.kind==="Reopen"?Hi.tail:Hi.request,d=typeof o?.cause=="object"?o.cause.now+cd(h,o.cause.random):0,p=l==="Direct"&&(!this.isLocated||
c.barred.has(l)),m=e.hasCome(d);c.hope=Math.max(c.hope,d),c.isLost||=p&&m,!p&&m&&e.hasCome(u)&&(c.state="Sent",this.isConnected||=l==="Direct",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.
isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:r}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||r&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);
let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||r)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=
[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Fn(o.rounds)})):i&&this.isLocated&&(r&&(s.heldDue=e.after(od)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"P\
robe",limit:Fn(s.failed)}))}giveUp(e,t,r){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Direct"||!i||a==="Sent"||r&&!c.has("Home")||(c.
has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,r){
this.requests.delete(t),e.decide({type:r,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var iE=1e3,Df=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,r,s){let o=new nl(e,t,r),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(r)&&(this.routes=new Map([...this.routes.set(r,new Uf)].sort(([c],[l])=>c-l)));let a=this.routes.
get(r);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:r,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-wa.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(r,new Pf(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:r,way:s,news:o}){let i=t.requests.get(r);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[dp(t.detour,s),dp(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direct"&&(i.kind="Plain"),t.
overloaded(e,i)):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,r,i,o.Failed),s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,e))}}take(e,t,r){r.type==="Begin"?this.begin(e,t,r):
r.type==="Call"?this.called(e,t,r):r.type==="End"?t.requests.delete(r.request):r.type==="Moved"?t.relocate(e,r.is_located):r.type==="Hinted"?t.restartSearch(e):r.type==="Mended"?t.detour=null:r.type===
"Checked"&&this.checking===e.group?this.checked(e,t,r.outcome):r.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):
r.type==="Probed"&&t.errand==="Probe"?(t.errand=null,r.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Delay"):t.probeAnswered(e)):r.type==="Searched"&&t.errand==="Search"?(t.
errand=null,t.searched(e,r.outcome,r.is_last)):r.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,r){
this.checking=null,this.putOffCheck(e),t.homeMayHelp=r==="Waiting"||r==="Silent";let s=o=>o&&!t.isStuck&&e.now<o.until?o:null;r==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.
regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):r==="Waiting"?this.away=t.isStuck?null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue=
{wanted:e.now+iE,regular:e.after(Cs)}}leave(e,t){this.away=Hf(e,Cs,t),e.decide({type:"Close",way:"Home"})}settle(e){for(let[t,r]of this.routes){e.group=t,r.send(e,this.hasHome,this.away),r.runErrands(
e);let s=this.isAway(r);r.wantsCheck&&=s,r.giveUp(e,this.outageLimit,r.wantsCheck||this.checking===t||s&&r.homeMayHelp),this.hasHome&&!s&&r.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[
...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[r,s]=t;e.hasCome(
s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,r,r],e.decide({type:"Check",limit:Fn(s.search.rounds)}))}};var Ff=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Df(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let r=this.events[0];r;this.events.shift(),r=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...r);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,ld))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Qx({key:n},e,t){re(gs,t);let r=Oh(rn(16),t);return n.first.signed(v.charter,{version:sd,owner:n.public,server:e,salt:r})}async function ev({links:n,timeLimitMs:e},t,r){let s=n.to(t.server,[t]),
{value:o}=await dt(s,{kind:"Found",value:r},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(v.charter(i.charter.value)===v.charter(r.value),"OtherRequest"),{id:v.record(i),part:o}}var aE=6e4,cE=1e3,jf=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),this.followAlike(),
e&&this.recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(
e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(
ne)||(this.channels={root:e,rows:await Ai(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:r}=this;r.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,
t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.
round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?Rn(o,aE,c).catch(()=>{}):il(s,c))}r.onActed.delete(this.acted)}async follow(e){let t=await this.
copy.resume({mode:"Heads",screen:0,signal:e}).catch(r=>{if(!(r instanceof D&&r.refusal==="NoAccess"))throw r});t||await this.passLossOn(!1);for await(let r of t??[]){if(r.kind==="Reconnecting"&&(this.
problem=r.cause),r.kind==="StreamRemoved"&&this.drop([r.stream]),r.kind==="Snapshot"){await this.passLossOn(r.snapshot.streams.length>0);let o=new Map(r.snapshot.streams.map(i=>[i.state.head.stream,i]));
this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),view:a,state:a.state});this.problem=null,await this.
nameChannels(),await this.recount()}let s=r.kind==="Commits"&&this.streams.get(r.stream);s&&(s.state=r.state,await this.nameChannels(),await this.recount([r.stream]))}return t!==void 0}async passLossOn(e){
let[{group:t},r]=[this,this.copy.chain?.current.loss??0];r!==this.loss&&(this.loss=r,await t.aside().meetLoss(this.copy).catch(()=>{}),e||this.board.tell({group:t.id,stream:t.id,name:"",count:null,loss:r}))}recount(e=[
...this.streams.keys()]){let{round:t}=this,r=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(r).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:r},
s]=[this,this.streams.get(e)];if(!s||r.signal.aborted)return;let[{numbering:o,storedMember:i},{tip:a,settings:c}]=[s.view,s.state],l=ne(e)?rt(i.floor-1n,0n):i.joined,f=oy(e,o),u=r.held().filter(T=>f.includes(
T.stream)&&T.next>Zi(t.markers,T.stream));u.length>0&&(t.markers=vr(t.markers,u));let[h,d]=[Vl(t.markers,e,o),Zi(t.markers,Wl(e))],{start:p,end:m}=iy(o,h,l,a.tree.size),g=Bs(a.messages),y=(p>=m?g:s.base?.[0]===
p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,y]:void 0,await this.findOwn(s,p,qe(d,m));let k=[...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],S=cy(g-y,[...new Set(k.map(
T=>T.position))],{start:p,end:m},o),L=k.filter(T=>o.has(T.position)).sort((T,W)=>Number(T.position-W.position)).at(-1);if(L&&(S===0||L.position>=d)){let{position:T,time:W}=L,H=S===0?Gl(e,o,T,W):[{stream:Wl(
e),next:T+1n,time:W}];t.markers=vr(t.markers,H),r.marked()}let{name:I}=this.channels.rows.get(e)??c;this.streams.has(e)&&r.tell({group:t.id,stream:e,name:I,count:S,loss:this.loss})}async findOwn(e,t,r){
let[s,o]=[rt(t,e.elsewhere.end),e.elsewhere.own.filter(i=>i.position>=t)];if(s<r){let i={kind:"MessagesBefore",start:s,end:r,count:cE};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.
head.stream,i)).page)l?.author===this.board.user&&c.class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:rt(e.elsewhere.end,r)}}async messagesBefore(e,t){let r=(await this.copy.read(
e,{kind:"From",start:t,count:1})).page[0]?.header;return r&&ay(r)}drop(e){for(let t of e){let r=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.
delete(t),r!==void 0&&this.board.tell({group:this.group.id,stream:t,name:r,count:null,loss:this.loss})}}};var lE=15e3,fE=4,qf=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let r=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:r,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new jf(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let r=this.counters.get(e);if(!r)throw new RangeError("that group is not in this inbox");let s=r.group.aside().losses.numbering(
t.stream),o=Gl(t.stream,s,t.position,t.header.time);r.group.markers=vr(r.group.markers,o),this.marks.made++,r.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:r}=this.marks;
for(let s of t>r?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===fE)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await It(lE,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:r})=>r))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:r}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,Fh(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(v.deposit,
{home:t.server,vault:{...s,notes:[],markers:l}}),{value:u}=await dt(t,{kind:"Deposit",value:f},"Markers",r);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Le(F,u.bytes.slice(-8));
this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!Fh(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);
t?.count===e.count&&t.name===e.name&&t.loss===e.loss||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var uE=64,hE=1024,dE=1577836800;function pp(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-dE,0),2**31)}async function tv({timeLimitMs:n},e,t){let r=Math.max(t,pp())+hE,s={highest:t,answering:[],
silent:new Map};return await ya(e,async o=>{try{let i=await o.laterKey(n)??0;i<=r&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof kt?s.answering.push(o):i instanceof Pt&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function ya(n,e){let[t,r]=[new Array(n.length),n.entries()],s=async()=>{for(let[o,i]of r)t[o]=await e(i)};return await Promise.all(Array.from(
{length:uE},s)),t}function ba(n,e){return n instanceof Se&&n.failure===e}function ka({key:n},e,t){let[r,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return n.residence(r>s?r:s,t)}async function xa(n,e,t){await va(
n,e,t).catch(r=>{if(!(it(r,"Full")||r instanceof Pt||ba(r,"PartialList")))throw r})}async function Kf(n,e){let[{home:t,key:r},s]=[n,[...n.formerHomes.map($f),...e]];t&&await va(n,t,{notes:s}).catch(async o=>{
if(!ba(o,"Outdated")||!r.phrase)throw o;let i=await Wn(n,r.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await va(n,t,{notes:s,residence:ka(n,i,_n(n))})})}async function va(n,e,{notes:t=[],residence:r,
gap:s}){let o=n.mayLackGroups&&!r?"Unfollowed":n.isFirstHome?null:"Unknown";if(!await rv(n,e,{notes:t,gap:s??(o&&{kind:o})},a=>({kind:"Deposit",value:n.key.signed(v.deposit,{home:e.server,vault:{...a,
residence:r??null}})})))throw new Se("PartialList")}async function nv(n,e,t,r,s){await rv(n,t,s,o=>({kind:"Relist",value:e.recovery().signed(v.relisting,{home:t.server,over:v.vaultList(r),vault:o})}))}
async function rv(n,e,t,r){let s=n.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=O.vaultNotes,i=o||t.gap?.kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,
O.vaultNotes),gap:i};return await dt(e,r(a),"Done",n.timeLimitMs).catch(c=>{throw it(c,"NotAllowed")?new Se("Outdated"):c}),o}async function sv(n){let[{key:e,home:t},r]=[n,new Map];if(!e.phrase)throw new Se(
"NeedsPhrase");let s=await Wn(n,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new Se("Outdated");let o=ka(n,s,_n(n)),i=async({notes:c,gap:l})=>{let f=mp(c.filter(({kind:u})=>u==="Group"));
t&&await xa(n,t,{notes:f,residence:o,gap:n.mayLackGroups?{kind:"Unfollowed"}:l})},a=async({link:c,held:l,error:f})=>{try{if(!l&&!ba(f,"NoAccount"))throw f;await xa(n,c,{residence:o})}catch(u){it(u,"No\
tRegistered")||r.set(c.server,u)}};return await i(s),await Promise.all(s.homes.slice(t?1:0).map(a)),r.size===0&&await i(await Wn(n,e.phrase)),r}async function ov(n,e){let{key:t,home:r,timeLimitMs:s}=n;
if(!r)throw new RangeError("the client has no home");let o=t.phrase&&await Wn(n,t.phrase),i=o?.at(r.server);o&&i?.held&&!ca(i)&&await xa(n,r,{residence:ka(n,o,null)});for(let a of t.phrase?[t.phrase.recovery(),
t.first]:[t.first]){let c=l=>a.signed(v.unregistration,{user:t.public,home:r.server,handle:e,place:l});try{return await zl(r,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!it(l,"NotAllowed"))throw l}}
throw new Se(t.phrase?"Outdated":"NeedsPhrase")}function iv(n){return re(Ae,n).length<=O.noteBytes/2}function $f(n){return n.addresses.length<=1||iv(n)?{kind:"Home",value:n}:$f({...n,addresses:n.addresses.
slice(0,-1)})}function Sa({id:n,card:e}){let t=(e?[e.value.hint]:[]).filter(iv);return{kind:"Group",id:n,hints:t}}function Yo(n,e,t){let r=new Map;for(let s of t)s.kind==="Group"&&r.set(s.id,[...s.hints,
...r.get(s.id)??[]]);for(let{id:s}of e)r.delete(s);return[...e.map(s=>Gn.restore(n,s.save())),...[...r].map(([s,o])=>new Gn(n,s,o))]}function mp(n){let e=new Map;for(let t of n)t.kind==="Group"&&(t.hints.
length>0||!e.has(t.id))&&e.set(t.id,t);return[...n.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function av(n){let{key:e,home:t}=n;if(!e.phrase)throw new Se("NeedsPhrase");let r=await Wn(n,e.phrase);if(!t||!ba(r.at(t.server)?.error,"NoAccount"))return r;let{phrase:s}=e;return va(n,t,{}).then(
()=>Wn(n,s),()=>r)}function gp(n,e){let t=e.moveFrom(n.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new Se("Moved");return t}async function cv(n,e,t,r){let s=Yo(n,t,e.notes),
o=Math.max(e.latest?.keys.number??0,n.key.keys.number),{highest:i,answering:a,silent:c}=await tv(n,s,o),l=n.key.replacement(Math.max(i,e.gap?pp():0)),f=n.home?l.atHome(_n(n)):l,{isTaken:u,refusals:h,unreached:d}=await pE(
{...n,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new Se("NobodyToTell");let m=!r&&e.moveFrom(n.home?.server)!==null,g=mE(n,e,r)??d??(m?new Se("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:r,doubt:g,silent:c}}async function pE(n,e,t){let r=[],s=h=>h.then(()=>!0,d=>{r.push(d)}),o=ka(n,e,_n(n)),i=({link:h,held:d})=>d&&s(xa(n,
h,{residence:o})),a=e.at(n.home?.server),c=a&&await i(a),l=[c,...await Promise.all(e.homes.filter(h=>h!==a).map(i))],[f]=r,u=async h=>{if(await h.laterKey(n.timeLimitMs)!==null)throw new D("WrongKey")};
return c||l.push(...await ya(Yo(n,t,[]),h=>s(u(h)))),{isTaken:l.includes(!0),refusals:r,unreached:f}}function mE({key:n,home:e,mayLackGroups:t},{homes:r,hasMore:s,gap:o},i){let a=r.find(({link:l,held:f})=>!f&&
(!i||l.server===e?.server)),c=s||o?.kind==="Unfollowed"||o&&!n.isBound||!e&&t;return a?.error??(c&&!i?new Se("PartialList"):null)}async function lv(n,e,t){let[r,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),
new Map,n.key],i=f=>f.announceKeys(t!==null).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return Kf(n,e.map(Sa)).then(()=>null);let f=await Wn(n,o),u=Yo(n,[],f.notes).filter(({id:p})=>!r.has(p)),h=gE(
n,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.all([h,ya(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),ya(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??
null,groups:s}}async function gE(n,e,t,r,s){let o=t.at(n.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(
l=>l!==o&&l.held?.keyring.keys.number!==n.key.keys.number).filter(i).map(({hint:l})=>$f(l)),...mp([...t.notes,...r.map(Sa)])];await nv(n,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var Jo=class n{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:r,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!ot(c,O.labelBytes))throw new RangeError(`a name has at most ${O.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new Ui(r,s.server,r.addresses(s)):null,[m,g]=[new fl(r,p!==null),new Ff(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},y=w&&fn(w)?w:null;
this.user={key:t instanceof Jt?t:Jt.import(t.exportSeed()),name:c,home:p,homeHint:y,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:r,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:r.public,home:s.server,handle:e,certificate:r.credential};await zl(s,l=>{let f=r.signed(v.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return ov(this.user,e)}get keyring(){return this.user.key}get home(){return this.options.home}withKeys(e){return new n({...this.options,key:e})}static async recover(e,t){
let{user:r}=new n({...t,key:e.recovery()}),s=await Wn(r,e),o=s.moveFrom(t.home?.server)!==null,i=o?gp(r,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new Se(
"NoAccount");let c=s.latest??Jt.restore(e,null),l=o?c.atHome(s.residence?.home??null):i?c.atHome(_n(r)):c,f=s.homes.filter(d=>d!==a&&!(i&&ca(d))).map(({hint:d})=>d),u=new n({...t,key:l,home:i,formerHomes:f,
mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new Se("PartialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return Kf(this.user,[{
kind:"Handle",value:e},...t.map(Sa)])}async tellFormerHomes(){let{key:e,formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:sv(this.user).catch(r=>new Map(t.map(({server:s})=>[s,r])))}replacement(e){
return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let r=await av(this.user),s=gp(this.user,r),{user:o,options:i}=s?new n({...this.options,home:s}):this,
{keyring:a,groups:c,notes:l,...f}=await cv(o,r,e,t),u=new n({...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return lv(this.
user,e,this.replacing)}withGroups(e,t){let r=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Yo(this.user,e,t),handle:r,gap:null}}async found(e,t,r="SinceJoin"){if(!ot(t,O.streamNameBytes))
throw new RangeError(`a name has at most ${O.streamNameBytes} bytes`);let s=`${e.server} ${r} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,r);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Qx(this.user,e,t)}async chartered(e,t){let{addresses:r}=e;this.keyring.homeProof(_n(this.user),
le);let{id:s,part:o}=await ev(this.user,e,t),i=this.group(s,r?[{server:e.server,addresses:r}]:[]);return i.learn(o),i}async join(e,t){let r=Dn(e),s=this.invited(r);return{group:s,session:await s.join(
r,t)}}async preview(e,t=K()){let r=Dn(e);return this.invited(r).preview(r,t)}async diagnose(e){return Zx(this.user,Dn(e))}invited(e){return new Gn(this.user,e.group,e.hints,e)}group(e,t=[]){return new Gn(
this.user,e,t)}async open(e,t){let r=await e.read(),s=r===null?await t():this.restore(r);return s.keepIn(e),r===null&&await s.persist(),s}inbox(e){return new qf(this.user,e)}restore(e){return Gn.restore(
this.user,e)}};var Ea=class{addresses({web:e}){return e&&wE(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:r}){let s={method:"POST",body:t,signal:r,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Ng,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function wE(n){if(!URL.canParse(n))return!1;let{protocol:e,hostname:t}=new URL(
n);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(n,e,...t){let r=document.createElement(n);return e&&(r.className=e),r.append(...t),r}function Xe(n,e,...t){let r=N("button",n,...t);return r.type="button",r.addEventListener("click",e),r}function fv(){
let n=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",n,{capture:!0})}function ee(n){let e=document.getElementById(n);if(!e)throw new Error(`the page has no #${n}`);
return e}function me(n){return N("bdi","",Bn(n))}function Bn(n){return n.replace(/\p{Bidi_Control}/gu,"")}function Wf(n){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(n)?.[0]}function as(n){
return n.required=!0,n.addEventListener("input",()=>n.setCustomValidity(Wf(n.value)?"":"Type a name that can be seen.")),n}function wp(n){return Wf(n)?.toUpperCase()??""}function Gf(n,e){let t=N("span",
"avatar",wp(e));return t.style.setProperty("--hue",String(Number.parseInt(n.slice(0,4),16)%360)),t.dataset.key=n,t.ariaHidden="true",t}function Vf(n,e){let t=n.querySelector(".unread")??n.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function cs(...n){let e=Object.assign(Xe("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...n),e);return t}
function Nr(n){let e=N("code","",n.slice(0,8));return e.title=n,e}function Qe(n,e){return`${n.toLocaleString("en")} ${e}${Number(n)===1?"":"s"}`}function zf(){let{port1:n,port2:e}=new MessageChannel;return new Promise(
t=>{n.onmessage=t,e.postMessage(null)}).finally(()=>n.close())}function uv(n){let e=[[86400,"day"],[3600,"hour"],[60,"minute"]],[t,r]=e.find(([s])=>n%s===0)??[1,"second"];return Qe(n/t,r)}var hv={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Xf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(hv))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...r){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",hv[e],N("span","unseen",`: ${t}. `)),N("small","",...r))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),r=N("span","who",...t?[me(t)," "]:[],Nr(e));return r.dataset.server=e,r}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Qe(e.records.length,"signed record")} from that id`);let r=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...r)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${Qe(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var yE=2e3;function Oa(n){return(n instanceof se?n.errors.map(({cause:t})=>t):[n]).find(t=>t instanceof De)}async function Ut(n,e=t=>{}){for(;;){let t=new Promise(r=>setTimeout(r,yE*(1+Math.random())));
try{return await n()}catch(r){if(!(r instanceof se||r instanceof Yt)||Oa(r))throw r;e(r),await t}}}var vp=(n,e)=>e.some(t=>n instanceof t),dv,pv;function xE(){return dv||(dv=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function vE(){return pv||(pv=["advance","continue","continueP\
rimaryKey"].map(n=>IDBCursor.prototype[n]))}var bp=new WeakMap,yp=new WeakMap,Yf=new WeakMap;function bE(n){let e=new Promise((t,r)=>{let s=()=>{n.removeEventListener("success",o),n.removeEventListener(
"error",i)},o=()=>{t(zs(n.result)),s()},i=()=>{r(n.error),s()};n.addEventListener("success",o),n.addEventListener("error",i)});return Yf.set(e,n),e}function kE(n){if(bp.has(n))return;let e=new Promise(
(t,r)=>{let s=()=>{n.removeEventListener("complete",o),n.removeEventListener("error",i),n.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{r(n.error||new DOMException("AbortError","AbortError")),
s()};n.addEventListener("complete",o),n.addEventListener("error",i),n.addEventListener("abort",i)});bp.set(n,e)}var kp={get(n,e,t){if(n instanceof IDBTransaction){if(e==="done")return bp.get(n);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return zs(n[e])},set(n,e,t){return n[e]=t,!0},has(n,e){return n instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in n}};function yv(n){kp=n(kp)}function SE(n){return vE().includes(n)?function(...e){return n.apply(Sp(this),e),zs(this.request)}:function(...e){return zs(n.apply(Sp(this),e))}}function EE(n){return typeof n==
"function"?SE(n):(n instanceof IDBTransaction&&kE(n),vp(n,xE())?new Proxy(n,kp):n)}function zs(n){if(n instanceof IDBRequest)return bE(n);if(yp.has(n))return yp.get(n);let e=EE(n);return Object.is(e,n)||
(yp.set(n,e),Yf.set(e,n)),e}var Sp=n=>Yf.get(n);function xv(n,e,{blocked:t,upgrade:r,blocking:s,terminated:o}={}){let i=indexedDB.open(n,e),a=zs(i);return r&&i.addEventListener("upgradeneeded",c=>{r(zs(
i.result),c.oldVersion,c.newVersion,zs(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var OE=["get","getKey","getAll","getAllKeys","count"],AE=["put","add","delete","clear"],xp={};function mv(n,e){if(!(n instanceof IDBDatabase&&!(e in n)&&typeof e=="string"))return;if(xp[e])return xp[e];
let t=e.replace(/FromIndex$/,""),r=e!==t,s=AE.includes(t);if(!(t in(r?IDBIndex:IDBObjectStore).prototype)||!(s||OE.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return r&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return xp[e]=o}yv(n=>({...n,get:(e,t,r)=>mv(e,t)||n.get(e,t,r),has:(e,t)=>!!mv(e,t)||n.has(e,t)}));
var ME=["advance","continue","continuePrimaryKey"],gv={},Ep=new WeakMap,vv=new WeakMap,RE={get(n,e){if(!ME.includes(e))return n[e];let t=gv[e];return t||(t=gv[e]=function(...r){Ep.set(this,vv.get(this)[e](
...r))}),t}};async function*TE(...n){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...n)),!e)return;e=e;let t=new Proxy(e,RE);for(vv.set(t,e),Yf.set(t,Sp(e));e;)yield t,e=await(Ep.get(t)||
e.continue()),Ep.delete(t)}function wv(n,e){return e===Symbol.asyncIterator&&vp(n,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&vp(n,[IDBIndex,IDBObjectStore])}yv(n=>({...n,get(e,t,r){return wv(
e,t)?TE:n.get(e,t,r)},has(e,t){return wv(e,t)||n.has(e,t)}}));var Xs=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async r=>{let{store:s,done:o}=r.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,r=await t?.catch(()=>null);try{if(r)return await e(r)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=xv(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ls="guildhall.keys",CE=new Xs(ls,"keys");function Op(){let[n,e]=[localStorage.getItem(ls),localStorage.getItem("guildhall.key")];return n?JSON.parse(n):e?{keyring:e}:null}var bv;async function kv(){
await Ap(n=>n??Op()??Mp(Jt.generate()))}function pn(){return Op()??bv}async function Ap(n){let e=await CE.update(ls,t=>JSON.stringify(n(t?JSON.parse(t):null)));bv=JSON.parse(e),localStorage.setItem(ls,
e)}function Aa(n){return Ap(()=>n)}function Zo(n){return Ap(e=>({...e??pn(),...n}))}function Mp(n){return{keyring:n.export(),unsaved:n.phrase?.words()}}function Rp(n){let e=Op();return e!==null&&Jt.import(
e.keyring).public===n}var Tp=({id:n})=>`guildhall.told.${n}`;function Cp(n){n.chain&&localStorage.getItem(Tp(n))===null&&Lp(n)}function Jf(n){return Cp(n),Number(localStorage.getItem(Tp(n)))}function Lp(n){localStorage.setItem(
Tp(n),`${n.chain?.current.loss??0}`)}var Sv=(n,{id:e})=>`guildhall.unstored.${n}.${e}.`,Ip=0;async function _p(n,e,t){let r=Sv(n,e)+t.id;Ip=Math.max(Ip+1,Date.now());try{localStorage.setItem(r,ga({order:Ip,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(r))}function Ev(n,e){let r=Object.keys(localStorage).filter(s=>s.startsWith(Sv(n,e))).map(s=>({key:s,item:up(localStorage.getItem(s)??"")}));
return r.sort((s,o)=>s.item.order-o.item.order),Promise.all(r.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):_p(n,e,o)))}var Zf="guildhall.group.",Ov="guildhall.open.",LE=2e3,IE=new Intl.Collator(void 0,{numeric:!0});function Mv(){navigator.storage?.persist()}function Qo(){return localStorage.getItem("guildhall.name")??
""}function Ma(n){localStorage.setItem("guildhall.name",n)}function us(){return Object.keys(localStorage).filter(t=>t.startsWith(Zf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,r)=>IE.
compare(t.name,r.name))}var Av=new Xs("guildhall","groups"),Rv=new Xs("guildhall.memberships","memberships");async function Tv(){for(let n of await Rv.readAll()){let{user:e,id:t,name:r}=JSON.parse(n);
!fs(t)&&Rp(e)&&localStorage.setItem(Zf+t,JSON.stringify({id:t,name:r}))}}function _E(n){return{read:()=>Av.read(n),update:async e=>{await Av.update(n,e)}}}var cr=class n{constructor(e,t,r,s){this.group=
e;this.user=t;this.store=r;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(Ov+e.id)??s?.open??e.id,Cp(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,r=null){let[s,o]=[fs(t),_E(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):r?e.invited(r):e.group(t);return i===null&&c.markDeliveredRead(),new n(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),Ev(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(Ov+this.group.id,e),this.list(fs(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:r}]=[this,this.keep()],s=fs(r)?.name!==t;await Promise.all([this.group.persist(),s&&Rv.update(r,()=>JSON.stringify({user:e,id:r,name:t}))]),this.list(void 0)}list(e){if(!Rp(this.
user))return;let{group:t,name:r="",open:s,end:o}=this,i={id:t.id,name:r,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Zf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},LE)}};function fs(n){return JSON.parse(localStorage.getItem(Zf+n)??
"null")}function mn(){return Jt.import(pn().keyring)}function Lv(){let n=({public:t,keys:r})=>`${t} ${r.number}`,e=n(mn());addEventListener("storage",({key:t})=>t===ls&&n(mn())!==e&&location.reload())}function nu(){
return pn().unsaved}function Qf(n){return Promise.all(us().map(async({id:e})=>(await cr.open(n,e)).group))}function BE({home:n,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(n)throw n}var NE=3e3,tu=class{constructor(e){this.home=e;this.options={home:e,transport:new Ea}}home;options;isReplacing=!1;client(e=""){
let[t,r]=[mn(),!!pn().listed];return new Jo({...this.options,key:t,name:e,protectsOwnership:!nu(),mayLackGroups:r&&!t.isBound,isFirstHome:!r})}async register(e,t){await e.register(eu(e),t).catch(r=>{if(!(r instanceof
_e&&r.problem.kind==="HandleTaken"))throw r})}async registerUnlessSilent(e){let t=new Promise(r=>setTimeout(r,NE));await Promise.race([Ut(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(eu(e),[t,...await Qf(e)]),pn().listed||await Zo({listed:!0}))}async addPhrase(){let e=pn();await Aa(Mp(mn().withRecovery()));let t=this.client();await t.deposit(eu(t),[]).catch(async r=>{
throw r instanceof Se&&await Aa(e),r}),BE(await t.announceKeys(await Qf(t)))}async confirmSaved(e){let t=this.client(),{server:r,addresses:s=[]}=this.home,o=t.keyring.unlocked(rr.parse(e)).atHome({server:r,
addresses:s});await this.register(t),await t.deposit(eu(t),await Qf(t)),await Zo({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,r){let s=this.client().withKeys(mn().unlocked(rr.parse(
e))),o=await Qf(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await Aa({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:fs(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>r.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await Zo({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await Cv(i,a.slice(o.length))}async restore(e){let[{client:t,groups:r,gap:s},o]=[await Jo.recover(rr.parse(e),this.options),
mn()],i=o.public===t.keyring.public;if(!i&&us().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await Aa({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===pn().keyring?pn().unfinished:void 0}),await Cv(t,r)}};async function Cv(n,e){let t=async r=>{let s=await r.snapshot().
catch(()=>null),o=await cr.open(n,r.id);o.group.merge(r.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??r.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function eu({keyring:n}){
return`web-${n.public.slice(0,16)}`}var Iv="No server could answer for this group. Try again in a moment.",PE={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function Bp(n,e){return n instanceof se&&n.errors.some(({cause:t})=>t instanceof _e&&t.problem.kind===e)}function Pr(n){let e=n instanceof D&&PE[n.refusal];if(e)return e;if(n instanceof _e&&
n.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(n instanceof jt)return`No receipt came, so that may or may not be saved. ${Pr(n.cause)}`;
if(n instanceof cn)return"The server has lost a ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(n instanceof Xt)return"The server is full. Members can still\
 read, leave and delete. Ask its operator for more room.";let t=o=>Bp(n,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Y\
our home says that the group is stopped. Ask the operator of its server.";if(n instanceof _e&&n.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(Np(n))
return`This server does not let you register. Ask its operator for a token, or to allow your key: ${mn().public}`;let r=Oa(n);if(r)return`A server's answer failed the check \u201C${r.failure}\u201D, and wa\
s thrown away.`;if(n instanceof se)return Iv;let s=Bn(n instanceof Error?n.message:String(n));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function _v(n){let e=Pr(n instanceof jt?n.cause:n);return`${e===
Iv?"No receipt has come yet.":e} The page keeps trying.`}function Np(n){return n instanceof _e&&n.problem.kind==="NotAllowed"}function We(n,...e){let t=n instanceof ze&&n.evidence,r=t?Xe("link",()=>HE(
t),"Save the evidence"):"";ee("problem").replaceChildren(cs(Pr(n),r&&" ",r,...e))}async function ru(n,e){n.inert=!0;try{await e()}catch(t){n.inert=!1,We(t)}}function Hr(){ee("problem").replaceChildren()}
function HE(n){let e=URL.createObjectURL(new Blob([new Uint8Array(n)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Ur=ee("dialog");function Gt(n,e,t,r){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,Ur.ariaLabel]=["alert","submit",n];let a=Xe("link",()=>Ur.close(),"Not now"),c=N("form","",N("h1","",
n),...e,o,N("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await r(),s=!0,c.isConnected&&Ur.close()}catch(f){o.append(Pr(f))}i.
disabled=!1}),Ur.replaceChildren(c),Ur.onclose=()=>Ur.open||c.remove(),Ur.open||Ur.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Ur.addEventListener("close",()=>l(s),{once:!0}))}
function en(n,e){return N("label","",n,e)}var su=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let r=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!r,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);Ys("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";Ys("new-channel",i&&(()=>this.createChannel(e)));let a=t?.channel;if(Ys("change-channel",i&&a&&(()=>this.changeChannel(
t.id,a))),t&&ne(t.id)){Ys("make-invite",i&&(()=>this.invite(e,e))),Ys("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}
Ys("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;Ys("leave",t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${c?"group":
"circle"}`}createChannel({settings:e}){let[t,r]=[as(N("input","")),Bv(e.full_since!==null)],s=["Every member can read a channel.",en("Name",t),en("Newcomers can read what came before them",r)];Gt("New\
 channel",s,"Create",async()=>this.enter(await Rh(this.group,t.value.trim(),r.checked?"Full":"SinceJoin")))}changeChannel(e,t){let r=Object.assign(as(N("input","")),{value:t.name}),s=Bv(t.is_archived),
o=[en("Name",r),en("Archived: it can be read, and nobody posts",s)];Gt("Change this channel",o,"Save",async()=>{r.value.trim()!==t.name&&await Th(this.group,e,r.value.trim()),s.checked!==t.is_archived&&
await Ch(this.group,e,s.checked)})}createCircle(){let e=as(N("input",""));Gt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",en("Name",e)],"Create",async()=>this.enter(
await this.group.createCircle(e.value.trim())))}invite(e,t){let r=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the lin\
k can join `,me(t.settings.name)," for 7 days.");Gt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(r)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,
readOnly:!0,rows:5});Gt("Invite people",[o,en("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let r=e===this.group.id?" or its circles":"",s=["You will no\
 longer be able to read ",me(t.name),`${r}. Your messages stay.`];Gt("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function Bv(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}
function Ys(n,e){Object.assign(ee(n),{hidden:!e,onclick:e||null})}var ei=class{root;choose;name=me("");constructor(e,t){this.choose=Xe(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,r){this.name.textContent!==Bn(e)&&(this.name.textContent=Bn(e)),Vf(this.choose,
t),this.choose.ariaCurrent=String(r)}};var Nv="0".repeat(64),ou=class{constructor(e,t,r){this.group=e;this.choose=t;this.onChange=r}group;choose;onChange;rows=new Map;buttons=new Map;listed=Nv;wanted=Nv;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new ei("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Ut(()=>Ai(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof D||We(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),r=ee("channels");(t.length!==r.children.length||t.some((s,o)=>s!==r.children[o]))&&r.replaceChildren(...t)}};var iu=class{constructor(e,t,r){this.user=e;this.stream=t;this.send=r;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){Hr();try{if(new TextEncoder().encode(this.box.value).length>O.bodyBytes)throw new RangeError(`a message has at most ${Qe(O.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){We(e)}}};var UE={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},DE="This group cannot be reached. It will catch up by itself.",FE="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[jE,qE]=[5,2e3],au=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Pr(e.cause)}`,this.isOut||=e.cause instanceof se||e.cause instanceof
Yt,this.isBroken||=["Rollback","Fork"].includes(Oa(e.cause)?.failure??""),Bp(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>jE?setTimeout(t,qE):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof se||We(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${FE}.`:this.
isOut?DE:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&UE[this.awaited],r=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",r?"running":"passed",r??"Each commit links to the last")}};var Pv=5,KE={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Revoke:"t\
he end of an invite"};function $E(n){return n.kind==="Create"?N("span","","the circle ",me(n.name)):n.kind!=="Message"?KE[n.kind]??"a change":/^text\//i.test(n.content_type)?me(new TextDecoder().decode(
n.body).slice(0,80)):"a message"}function Pp(n){return[...n.slice(0,Pv).flatMap((t,r)=>[r>0?", ":"",$E(t)]),n.length>Pv?", and more. ":". "]}var ti=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.
assign(N("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().
filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===
0];let r=Pp(e.map(({addressed:c})=>c.entry.content)),s=Xe("link",()=>ru(s,()=>this.each(e,c=>this.repeat(c))),"Send again"),o=Xe("link",()=>this.each(e,c=>this.group.dismiss(c)),"Dismiss"),a=[`The ser\
ver ${e.every(({isCertain:c})=>c)?"has":"may have"} lost ${Qe(e.length,"commit")} of yours: `,...r];this.root.replaceChildren(N("p","",...a,s," ",o))}async repeat(e){await this.group.repeat(e).catch(t=>{
let r=t instanceof jt?t.cause instanceof D:t instanceof D&&t.refusal==="NoAccess";if(r&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),We("it is too late to bring that circle b\
ack. Make a new one");if(!(r||t instanceof D||t instanceof On))throw t;We(t)})}async each(e,t){let r=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),r&&
!this.hasJoin&&location.reload()}}};var cu=class{lines=new Map;show(e,...t){this.drop(e);let r=cs(...t);this.lines.set(e,r),ee("notice").prepend(r)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function lu(n){return n?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function fu(n){return`The group has gone on from a copy. What was saved after ${new Date(n*1e3).toLocaleString()} may be lost.`}function Hv({current:{copied:n,
server:e},tenures:t},r){let[s,o]=[r.server(e),t.at(-2)?.server===e];return n!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var WE=20,uu=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,r=await Ut(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!r||e!==this.asked||(this.mayHaveAny=r.length>0,JSON.stringify(r)===this.drawn))return;this.drawn=JSON.stringify(r);let s=r.sort((a,c)=>c.expires-
a.expires).slice(0,WE),o=r.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${Qe(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:r}){let s=async a=>{await ru(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Xe("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(r)," offers you a place in ",me(t)),...o);return i}};var hu=class{constructor(e,t,r){this.user=e;this.group=t;this.screen=r;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let s=(o,i)=>Xe("link",()=>Promise.all(this.failed().map(i)).catch(We),
o);this.summary.append(N("span",""),s("Send all again",({id:o,content:i})=>i&&this.outbox.retry(o)),s("Discard all",({id:o})=>this.outbox.discard(o))),ee("outbox").before(this.summary)}user;group;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.
assign(N("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(({failure:e,isNeedless:t})=>e&&!t)}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),
e,{kind:"Message",content_type:"text/plain",body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:r}){let s=`retract ${e} ${t} `;if(!r||[...this.rows.keys()].some(i=>i.startsWith(s)))return;
let o={kind:"Retract",position:t,salt_hash:v.salt(r.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:r})=>r.author));for(let{
id:r,status:s,authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(r);this.draw()}add(e,t,r){_p(this.user,this.group,{id:e,stream:t,content:r}).catch(We),this.start(),ee("outbox").
lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.
rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,r]=[this.failed().length,new Set(this.
group.lost().map(({addressed:a})=>a.stream))],s=[...e.values()].filter(a=>this.drawRow(a,r.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${Qe(t,"message")} m\
ay not be in the group.`);let o=s.findLast(({status:a})=>a==="Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(
c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:r,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.
seen.has(t)&&!e.isNeedless:(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(r)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let r=this.screen.stream(e)?.timeline.
member.floor;return r!==void 0&&(t??r)>=r}drawRow(e,t){let r=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);if(r.status===s+i)return!1;let a=(f,u)=>Xe("link",()=>u().catch(We),f),c=s===
"held"||s==="failed"&&e.content,l=N("small","",o,me(r.streamName),i);return c&&l.append(a("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&l.append(a(c?"Discard":"Dismiss",()=>this.
outbox.discard(e.id))),[r.status,r.shown.className]=[s+i,s],r.shown.lastElementChild?.replaceWith(l),!0}addRow({id:e,stream:t,content:r}){let s=this.screen.stream(t),o=r?.kind==="Retract"?["Retract: ",
me(s?.timeline.textAt(r.position)?.slice(0,80)??`#${r.position}`)]:[me(r?.kind==="Message"?new TextDecoder().decode(r.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:r,streamName:s?.
name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e,t){let[{status:r,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.
stream(e.stream)?.slowS;return i?["failed","To ",`: Slow mode is on, so wait ${Qe(i,"second")} after your last post.`]:s?["failed","To ",`: ${GE(s,e.content!==null,t)}`]:r==="Waiting"?o?["held","To ",
`: ${_v(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function GE(n,e,t){return n==="Unknown"&&(t||!e)?
"The server has lost this, as far as this page can tell.":n==="Unknown"?"It may have been saved before you were removed.":n==="OverQuota"?"It is longer than you may write in this group for now.":n==="\
Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":n==="Lost"?"The server has lost a message of yours, which this browser no longer has.":Pr(n==="NotMember"?
new On:new D(n))}var VE=500,du=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",me(this.nameOf(e))," ",Nr(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return Gf(e,this.
nameOf(e))}keyTag(e,t,r){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:r}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:r,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(r)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:r})=>t.class==="Purge"&&r)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:r}){let s=this.keyNumbers.
get(e)??r.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,r.number)),r.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await zf();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Ut(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let r=e.filter(o=>!t.has(o)),s=r.length>0?await Ut(()=>this.recentNames()):null;for(let o of r)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof D||We(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:VE});for(let{
author:r,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(r,s.profile.name):s.kind==="SetProfile"?e.set(r,s.value.name):s.kind==="SetName"&&e.set(r,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",r=e.querySelector("bdi"),s=r?this.nameOf(t):wp(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(r??e).textContent!==s&&((r??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Wf(t)?Bn(t):
"someone"}};var zE=1e3,Uv=40,Dv={Owner:0,Moderator:1,Member:2},pu=class{constructor(e,t,r,s){this.group=e;this.stream=t;this.people=r;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Ut(()=>this.list()),this.listed=t;for(let[r]of this.shown())
this.people.want(r);this.onChange()}}catch(t){t instanceof D||We(t)}this.isListing=!1}}follow(e){e.members<=Uv&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),r=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...r,N("li",
"more",`and ${Qe(s,"other")}`)]:r}shown(){return[...this.roles].sort(([,e],[,t])=>Dv[e]-Dv[t]).slice(0,Uv)}async list(){let e=new Map;for await(let[t,r]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,r),e.set(t,r.role).size>=zE)break;return e}};var XE=300,YE=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),JE=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),ZE=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Hp({
header:n}){return ZE.format(n.time*1e3)}function Ra(n,{position:e,id:t,header:r},...s){let o=r.time*1e3,i=N("span","stamp",YE.format(o),N("span","",` \xB7 #${e}`));return i.title=`${JE.format(o)}
Commit ${t}
Tenure ${r.tenure}`,N("li",n,...s,i)}function Up(n,e){let t=` A message was here, and commit #${e} provably removed it.`;return Ra("withheld",n,N("p","",N("strong","","Withheld."),t))}function Dp(n,e){
if(!n.entry)return Up(n,n.purge);let{author:t,content:r}=n.entry,{people:s,checks:o}=e;if(r.kind==="Seal"){if(e.serverOf(n.header.tenure)===r.server)return Ra("event",n,N("p","",o.server(r.server)," t\
ook a new key for this group"));let f=[` Tenure ${n.header.tenure} sealed this stream. It goes on under `,o.server(r.server)];return Ra("seal",n,N("p","",N("strong","","Handoff."),...f))}if(r.kind!=="\
Message")return Ra("event",n,N("p","",...QE(r,s.label(t),e)));let i=/^text\//i.test(r.content_type)?N("p","text",Bn(new TextDecoder().decode(r.body))):N("p","opaque",`${Qe(r.body.length,"byte")} of `,
me(r.content_type));i.dir="auto";let{signer:a}=n.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=Ra("message",n,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let f=Xe("link retract",()=>e.retract(n),"Retract");l.append(f),l.tabIndex=-1}return l}function jv(n,{entry:e,header:t}){let r=JSON.stringify(n.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return n.
entry?.author===e?.author&&r&&t.time-n.header.time<XE}function QE(n,e,{people:t,checks:r}){switch(n.kind){case"Create":return[e," created ",me(n.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(n.user)];case"Offer":return[e," offered a place to ",t.label(n.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(n.user),n.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return n.value.kind==="Archive"?[e,n.value.is_archived?" archived a channel":" reopened a chann\
el"]:[e,n.value.kind==="Create"?" created the channel ":" renamed a channel to ",me(n.value.name)];case"BeginChannel":return["This channel began"];case"Later":return[e," did something that only a late\
r release can show"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"\
Kick":return[e," removed ",t.label(n.user)];case"Ban":return[e," banned ",t.label(n.user)];case"Unban":return[e," lifted the ban on ",t.label(n.user)];case"SetRole":return[e," made ",t.label(n.user),`\
 a ${n.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...tO(n.
value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,n.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,
` let an invite admit ${n.per_minute??"any number"} a minute`];case"KeepInvite":return[e,n.is_lasting?" made an invite the group's own":" gave an invite back to its maker"];case"Timeout":return n.for_s===
0?[e," lifted the timeout of ",t.label(n.user)]:[e," timed ",t.label(n.user),` out for ${uv(n.for_s)}`];case"Retract":return[e,` retracted #${n.position}`];case"Purge":return[e,` purged ${Fv(n.ranges)}`];case"\
Missing":return[`The copy lacked the texts of ${Fv(n.ranges)}`];case"PassOwnership":return[t.label(n.user)," is now the owner"];case"Removal":return[t.label(n.user)," is no longer in the group"];case"\
Expire":return[`Messages before #${n.before} expired`];case"Rehome":return[t.label(n.user)," changed their home"];case"Home":return["The addresses of the home ",r.server(n.home)," were noted"];case"Lo\
ss":return[`The server went on from a copy. Anything from #${n.first_lost} until here is lost.`];case"Standby":return n.value?[r.server(n.value.server)," is now the standby. It keeps a copy of every c\
ircle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",r.server(n.server)," was given up. That server may have read a copy."]}}function Fv(n){return n.map(({start:e,end:t})=>t>
e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function eO({kind:n,value:e}){let t=e?"only moderators":"every member";switch(n){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members \
wait ${Qe(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purg\
es`;case"Heir":return e?" named the circle's heir":" named no heir";case"Locked":return e?" locked the group down":" lifted the lockdown";case"Previewed":return e?" let links show the group's name, to\
pic and size":" let links show nothing of the group";case"Closed":return e?" closed the group":" opened the group again"}}function tO(n){switch(n.kind){case"Name":return n.value?[" renamed this to ",me(
n.value)]:[" changed the name"];case"Topic":return n.value?[" set the topic: ",me(n.value)]:[" changed the topic"];case"History":return[n.value==="Full"?" opened history from here on to newcomers":" c\
losed history to newcomers"];case"RetentionS":return[n.value===null?" turned expiry off":` made messages expire after ${Qe(n.value,"second")}`];case"KeysOpen":return[` let ${n.value?"every member":"on\
ly moderators"} set application keys`];case"Later":return[" changed a setting that only a later release can show"];case"Rule":return[eO(n.value)];case"Key":return[n.value?" set the key ":" removed the\
 key ",me(n.name)]}}var qv=1e3,Fp=50,nO=80;function Kv({entry:n}){let e=n?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&n?.annex.covers.some(t=>t?.kind==="Salt")===!0}function rO({entry:n},e){let t=n?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:r,end:s})=>r<=e&&e<s)}var mu=class{constructor(e,t,r,s,o){this.member=e;this.context=t;this.readBefore=r;this.readAt=
s;this.onRead=o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<nO}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:r,shown:s})=>r.position===e&&s.className==="message");return(t&&_f(t.commit)?.text)??null}jumpTo(e){let[t,
r]=[e[0],e.at(-1)];if(!(!t||!r||e.length<Fp||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,r.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<qv;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let r=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>r(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let r=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(r);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=r.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-qv)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let r=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)r(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>r(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!r(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:Dp(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:r,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Hp(r)],c=!i||Hp(i.commit)!==a;s.querySelector(".day")?.remove();let l=r.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(N("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&jv(i.commit,r))})}withhold(e){if(e.
length!==0)for(let[t,r]of this.rows.entries()){let s=Kv(r.commit)&&e.find(a=>rO(a,r.commit.position));s&&this.reread(r,s.position).catch(We);let o=r.shown.className==="message"&&e.find(a=>Hl(a,r.commit));
if(!o)continue;let i=Up(r.commit,o.position);r.shown.replaceWith(i),[r.shown,r.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let r=await Ut(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||r?.id!==e.commit.id||Kv(r))return;let o=Dp(r,this.context);e.shown.replaceWith(o),this.rows[s]={commit:r,shown:o,purge:r.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let r=await this.readBefore(e).catch(i=>We(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(r??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,r=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===r)return;if(this.top.dataset.state=
r,t>e){let i=Xe("older",()=>this.loadOlder(t),`Load older (${Qe(de(t)-de(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=de(e),o=s===
0n?"This is the start of the stream.":`The ${Qe(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var $v=20,sO=6e4,ni=class n{constructor(e,t,r,s){this.client=e;this.homeUrl=t;this.list=r;this.shown=s;n.current?.closed.abort(),n.current?.inbox?.close(),n.current=this,r.replaceChildren();for(let o of us())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...r){let s=N("a","",N(
"span","unseen","Return to "),me(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...r))}async lookBack(e){let t=await cr.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let r=t.group.lost().length>0;this.addLink(e,` You are a member again.${r?" The server has lost commits of yours.":""}`)}async start(){let e=us().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,$v))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>cr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
$v:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(r=>{this.askNow=r});for(let r of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(r)||(await r.snapshot().catch(
()=>{}),this.drawLoss(r));await Promise.race([t,new Promise(r=>setTimeout(r,sO))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==Jf(e)&&t.after(N("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:r,nextHopProtocol:s})=>r.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:r,stream:s,count:o}of this.inbox??[]){let i=(t.get(r)??0)-(e.get(s)??0)+(o??0);t.set(r,i),e.set(s,o??0);let[a,c]=[this.links.get(
r),this.groups.find(({id:l})=>l===r)];c&&this.drawLoss(c),a?Vf(a,i):this.shown?.setUnread(s,o??0)}}};var oO=100,gu=class{constructor(e,t,r,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,Jf(o)],this.people=new du(o,c=>this.notices.show(c,this.people.label(
c)," has replaced their key.")),this.actions=new su(o,c=>this.select(c)),this.channels=new ou(o,c=>this.select(c),()=>{for(let c of this.streams.keys())this.draw(c);this.drawActions()}),this.selected=
o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.composer=new iu(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new au(
s,()=>r.register(t)),this.pending=new hu(i,o,{stream:c=>{let l=this.streams.get(c);return l&&{name:this.nameOf(l),timeline:l.timeline,slowS:l.state.settings.rules.slow_s}},setAwaited:c=>this.liveness.
setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new ni(t,r.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new cu;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let r=new uu(this.group,this.people),s=new ti(this.group,()=>this.kept.save());ee("notice").after(r.root,s.root),this.group.outbox.onChange(()=>s.
draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.
showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),r.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.streams.get(this.
group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await zf()}finally{this.liveness.end()}if(this.composer.close(),r.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.
show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been\
 banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:r}=this;switch(e.kind){case"Snapshot":r.chain&&t.showChain(r.chain,r),t.showSnapshot(e.snapshot),this.
tellLoss();for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed\
 you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),ne(this.selected)&&e.stream===r.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=
!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,
r);let s=Hv(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}tellLoss(){let[e,t]=[lu(this.group.chain),this.group.chain?.current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&
this.notices.show("handoff",fu(e)),Lp(this.group),this.unread.askNow())}open({state:e,member:t,numbering:r}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(r)??null;if(s===this.group.
id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.channels.follow(e)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.
keepOnly(r,i),this.streams.set(s,{...o,numbering:r});return}o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Hr();let a=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBe\
fore",start:0n,end:h,count:oO});return this.noteVerified(d),d.filter((p,m)=>m===0||!p.isSkippable)},c=async h=>(await this.group.read(s,{kind:"From",start:h,count:1})).page[0],l=new mu(t,this.context,
a,c,h=>this.markRead(h));l.root.hidden=s!==this.selected,ee("timelines").append(l.root);let f=new pu(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??this.addButton(s);this.streams.set(s,
{timeline:l,roster:f,button:u,numbering:r,state:e}),s===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(ne(e))return this.channels.buttonOf(e);let t=new ei(e===this.group.id?"wide":
"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.name??e.settings.name}membersOf(e){return this.streams.get(ne(e)?this.
group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),ne(e)?this.channels.draw():
(t.button.root.remove(),this.notices.show(e,"You are no longer in ",me(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let r=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.
rules;e.state=t,s&&this.drawActions(),r&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.follow(t),(t.head.stream===this.group.id||e===this.membersOf(
this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:r,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,
t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(
i,r),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected);
t&&(document.title=`${e?"\u25CF ":""}${Bn(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:r})=>this.selected.startsWith(
r))?.next??0n;ne(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.
markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${Qe(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,
this.kept.setOpen(e),ne(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&Hr(),this.composer.show(e);for(let[t,{timeline:r}]of this.streams)r.root.hidden=t!==e;this.showUnread(),
this.loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??
[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let r=this.streams.get(t);return r&&{id:t,settings:r.state.settings,role:this.membersOf(t)?.roster.roleOf(this.context.me)??r.timeline.
member.role,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:r}=t,o=e===this.selected&&this.lastRead?.stream===
e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),r.settings],c=this.channels.rows.get(e)?.is_archived?
"Archived channel":"Channel",l=e===this.group.id?"Group":ne(e)?c:"Circle";this.drawTitle(),ee("title").replaceChildren(me(i)),ee("topic").replaceChildren(...a?[me(a)]:[]),ee("subtitle").replaceChildren(
`${l} of ${Qe((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",me(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new D("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function Wv(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}var iO={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},wu=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("stor\
age",({key:t})=>t===ls&&this.remind()),this.remind(),this.news&&Zo({news:void 0})}account;news=pn().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=pn();ee("key-n\
ews").replaceChildren(...this.told()),ee("reminder").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[cs(iO[this.
news]," ",Xe("link",e,"OK"))]:[]}warning({groups:e,isInDoubt:t}){let r=e.flatMap(({name:o})=>["Your earlier key may still work in ",me(o),". "]);return cs(...r,t?"Your home could not show that it list\
s all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Xe("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[mn().certificate!==
null,nu()!==void 0],r=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Xe("link",()=>this.open(),e?
"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[cs(r," ",s)]}open(){let e=nu();e?this.showWords(e):mn().certificate?this.replace():this.add()}add(){Gt("Add a recovery phrase",["T\
welve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){
let t=N("ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let r=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Gt("Your recovery phrase",[r,t],"I have \
written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Xe("link",()=>this.open(),"Show the words again")];this.show("Check your c\
opy",t,"Check",async r=>{await this.account.confirmSaved(r)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Xe("l\
ink",()=>this.restore(),"Replaced it on another device? Restore this one"),[{unfinished:r,gone:s=[]},o]=[pn(),Wv(!1)],i=r?.isInDoubt?[en("This page lists all my groups",o)]:[],a=[...r?.groups??[],...s].
map(f=>({...f,box:Wv(s.includes(f))})),c=a.map(({name:f,box:u})=>N("label","",N("span","",me(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your k\
ey",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase bri\
ngs back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,r,s){let o={rows:3,required:!0,spellcheck:!1,
autocomplete:"off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);Gt(e,[...t,en("Recovery phrase",i)],r,()=>s(i.value).finally(()=>this.remind()))}};function jp(n,e,t){let[r,s]=[mn().public,Qo()||"You"],o=N("strong","",me(s));o.dataset.key=r;let i=N("small","",Nr(r)," on ",me(n.name));ee("me").replaceChildren(Gf(r,s),N("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=as(Object.assign(N("input",""),{value:o.textContent})),c=[en("Your name in this group",a),Xe("link",()=>e.open(),"Your key")];Gt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Ma(a.value.trim()),o.replaceChildren(me(a.value.trim()))})}}var Gv={mode:"Messages",screen:Fp,newestFirst:!0},lr=new Xf;async function aO(){let n=await fetch("v1/server").catch(()=>null);if(n?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=n?.ok&&await n.json().catch(()=>null);if(!e)throw new se([]);return{...e,web:e.web??new URL(".",location.href).href}}async function zv(n,e,t,r){let s=n.client(Qo()),
o=await cr.open(s,t,r),{group:i}=o;i.clearCursors(),lr.set("invite","passed",Nr(t),r?" from your invite":" from your last visit");let a=async()=>(lr.set("chain","running","Asking your home"),await n.registerUnlessSilent(
s).catch(async l=>{if(!Np(l)||!await lO(n,s))throw l}),lr.set("snapshot","running",r?"Joining":"Resuming"),(r?i.join(r,Gv):i.resume(Gv)).finally(()=>i.chain&&lr.showChain(i.chain,i)));try{let c=await Ut(
a,l=>We(l instanceof Yt?l:"this group cannot be reached. The page keeps trying",...cO(i)));Hr(),Mv(),o.name=c.snapshot.streams[0]?.state.settings.name,Qo()||Ma(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),n.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,jp(n.home,e,i),await new gu(o,s,n,lr).follow(c)}catch(c){if(n.isReplacing)return;if(c instanceof
ze&&await o.save(),r||!(c instanceof D&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new D("Banned");let[l,f]=[new ti(i,()=>o.save()),lu(i.chain)];throw l.hasJoin&&f?new yu(l,f):(await o.
setEnd("out"),c)}}var yu=class extends D{constructor(t,r){super("NoAccess");this.lost=t;this.copied=r}lost;copied;show(){this.lost.draw(),We("you are not a member here",` ${fu(this.copied)}`),ee("grou\
ps").before(this.lost.root)}};function cO({outbox:n}){let e=n.items().flatMap(({status:t,content:r})=>t==="Waiting"&&r?[r]:[]);return e.length>0?[" Waiting to be sent: ",...Pp(e)]:[]}function lO(n,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),r=N("div","",me(n.home.name)," takes new users only with a token from its operator.");return Gt("\
You need a token",[r,en("Registration token",t)],"Register",()=>n.register(e,t.value.trim()))}function Xv(n){lr.failRunning(),ee("hall").hidden||lr.set("tail","failed","Stopped"),We(n)}function Vv(n,e,t){
let r=ee("invite"),s=as(ee("name")),o=ee("join-button");ee("welcome").hidden=!1,s.value=Qo();let i=us().filter(({end:l})=>!l);new ni(n.client(),n.home.web,ee("groups")).start(),i.length>0&&(ee("greeti\
ng").textContent="Welcome back"),ee("join").addEventListener("submit",async l=>{l.preventDefault(),Hr(),o.disabled=!0;try{let f=Dn(r.value);Ma(s.value.trim()),await zv(n,e,f.group,f)}catch(f){ee("invi\
te-field").hidden=!1,Xv(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===fO(r.value)),ee("name-field").hidden=s.disabled};if(r.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");lr.set("invite","running");let c=Dn(t);lr.set("invite","passed",Nr(c.group)," from your invi\
te"),r.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function fO(n){try{return Dn(n).group}catch{
return null}}function uO(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(n,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function hO(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:r})=>We(r)),fv(),await kv(),await Tv(),Lv();let n=new tu(await Ut(aO,()=>We(
"this site cannot be reached. The page keeps trying")));Hr();let[e,t]=[new wu(n),uO()];if(jp(n.home,e),!fs(t))return Vv(n,e,t);try{await zv(n,e,t,null)}catch(r){if(!(r instanceof D&&ee("hall").hidden))
throw r;lr.set("snapshot","waiting","Refused"),r instanceof yu?r.show():We(r),Vv(n,e,"")}}hO().catch(Xv);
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
