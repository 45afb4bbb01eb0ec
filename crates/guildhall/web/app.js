var _e=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(n,e){if(!n)throw new _e(e)}var Uf="6368616e6e656c";function Ps(n){return n.endsWith(`${Uf}00`)?"SinceJoin":n.endsWith(`${Uf}01`)?"Full":null}function se(n){return Ps(n)!==null}function Pd(n,e){return`${n.slice(0,48)}${Uf}${e===
"Full"?"01":"00"}`}function Ud(n){if(n.kind==="Expire")return n.retention_s>0;if(n.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Missing","Upgrade"].includes(n.kind);let e=n.value;return e.
kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function na(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var ra=n=>n?`"${n}" `:"";function Wn(n,e=""){if(typeof n!="number")throw new TypeError(ra(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(ra(e)+"expected integer >= 0, got "+n);return n}function Fd(n,e=""){if(typeof n!="boolean")throw new TypeError(ra(e)+"expected boolean, got type="+typeof n);return n}function on(n,e,t=""){if(na(n)&&(e===void 0||n.length===e))return n;e!==void 0&&Wn(
e,"length");let r=na(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=ra(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Df(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function qd(n,e){on(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function sa(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}function Ff(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}var jd=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Bx=Array.from({length:256},(n,e)=>e.toString(16).padStart(2,"0"));function et(n){if(on(n),jd)return n.toHex();
let e=[],t="";for(let r of n)e.push(Bx[r]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Dd(n){return n>=48&&n<=57?n-48:n>=65&&n<=70?n-55:n>=97&&n<=102?n-87:void 0}function ze(n){
if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);if(jd)try{return Uint8Array.fromHex(n)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=n.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let r=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Dd(n.charCodeAt(o)),a=Dd(n.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=n[o]+n[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}r[s]=i*16+a}return r}function Vt(...n){let e=0;for(let r=0;r<n.length;r++){let s=n[r];on(s),e+=s.length}let t=new Uint8Array(e);for(let r=0,s=0;r<n.length;r++){let o=n[r];t.set(o,s),s+=o.length}return t}function qf(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function Nx(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function jf(n,e){return Nx((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}function Us(n=32){Wn(n,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(n>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${n}`);return e.getRandomValues(new Uint8Array(n))}var Kf=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var $f=Array.from("0123456789abcdef",n=>n.charCodeAt(0)),Kd=Int8Array.from({length:128},(n,e)=>$f.indexOf(e)),Hx=54e4,an=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=Hx+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let r=this.skip(e);r<this.offset;r++){let s=this.bytes[r];t.push($f[s>>4],$f[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let r=this.skip(e),s=this.offset-1;s>=r;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let r=0;r<5;r++){let s=this.number(1);if(t+=(s&127)*128**r,s<128)return x((s>0||r===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new _e("Malformed")}},Lo=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:r}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Kd[e.
charCodeAt(o)]??-1)<<4|(Kd[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");r[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:On(e);if(this.length((t??e).
length),t)this.put(t);else for(let r=0;r<e.length;r++)this.number(1,e.charCodeAt(r))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let r=this.
grow(e),s=t;r<this.size;r++,s>>>=8)this.buffer[r]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function re(n,e){let t=new Lo;return n.write(t,e),t.finish()}function Be(n,e){let t=new an(e),r=n.read(t);return x(t.left===0,"Malformed"),r}function $d(n,e){let t=new an(e),r=n.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:r,additions:s}}function Wd(n){return{read:e=>e.
number(n),write:(e,t)=>e.number(n,t)}}var mt=Wd(1),I=Wd(4),_={read:n=>BigInt(n.number(4))+(BigInt(n.number(4))<<32n),write(n,e){n.number(4,Number(e&0xffffffffn)),n.number(4,Number(e>>32n))}};function kt(...n){
return{read(e){let t=n[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let r=n.indexOf(t);if(r<0)throw new RangeError(`${String(t)} is not one of ${n.join(", ")}`);e.number(1,r)}}}var Pe=kt(
!1,!0),st={read:n=>new Uint8Array(n.take(n.length())),write(n,e){n.length(e.length),n.put(e)}},Px=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ux=new TextEncoder;function On(n){return Ux.encode(n)}
var me={read(n){try{return Px.decode(n.take(n.length()))}catch{throw new _e("Malformed")}},write:(n,e)=>n.text(e)};function dr(n){return{read:e=>e.hex(n),write(e,t){if(t.length!==2*n)throw new RangeError(
`expected ${2*n} hexadecimal digits`);e.hex(t)}}}function P(n){return{read:e=>Pe.read(e)?n.read(e):null,write(e,t){Pe.write(e,t!==null),t!==null&&n.write(e,t)}}}function R(n,e){return{read(t){let r=[];
for(let s=t.count(e);s>0;s--)r.push(n.read(t));return r},write(t,r){t.length(r.length);for(let s of r)n.write(t,s)}}}function ue(n,e){return{read:t=>[n.read(t),e.read(t)],write(t,r){n.write(t,r[0]),e.
write(t,r[1])}}}function Gd(n,e){let t=R(ue(me,n),e),r=([s])=>et(re(me,s));return{read(s){let o=t.read(s),i=o.map(r);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>r(i)<r(a)?-1:1))}}function O(n){let e=Object.entries(n).map(([t,r])=>({name:t,field:r}));return{read(t){let r={};for(let{name:s,field:o}of e)r[s]=o.read(t);return r},write(t,r){for(let{
name:s,field:o}of e)o.write(t,r[s])}}}function Io(n,e){return{read:t=>Object.assign(n.read(t),e.read(t)),write(t,r){n.write(t,r),e.write(t,r)}}}function Gn(n,e){let[t,r]=[kt(0,1,2),P(n)];return{read(s){
let o=t.read(s);return o===2?[r.read(s),e.read(s)]:[o===1?n.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),r.write(s,o),i!==void 0&&e.write(s,i)}}}function pr(n,e,t){return{read:r=>e(n.
read(r)),write:(r,s)=>n.write(r,t(s))}}var _o={value:kt()};function he(n){let e=Object.entries(n).map(([r,s])=>({kind:r,body:O(s)})),t=kt(...e);return{read(r){let{kind:s,body:o}=t.read(r);return{kind:s,
...o.read(r)}},write(r,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(r,o),o.body.write(r,s)}}}var[Dx,Fx]=[16,1024],qx=O({tag:mt,value:st}),zd=R(qx,Dx),Wf={read(n){let e=zd.read(n),t=e.every(({tag:r,value:s},o)=>s.length>0&&r>(e[o-1]?.tag??-1));return x(t&&e.reduce((r,{value:s})=>r+s.length,0)<=
Fx,"Malformed"),e},write:zd.write};var Fs=4,Mn=1,Vd=2,lt=3,Gf=4,mr=1,Ho=6,v=dr(32),B=dr(32),Fe=dr(64),ot=dr(16),pe="00".repeat(32);function ae(n){return O({value:n,signature:Fe})}var zf=kt("Member","Moderator","Owner"),Gr=kt("SinceJoin",
"Full"),oa=O({name:me,home:P(B)}),Vf=he({Salt:{value:ot},Hash:{value:v}}),Bo=O({position:_,cover:Vf}),Xf=dr(16),jx=he({Homeless:{},Home:{home:B},Demoted:{home:P(B),demoted:_},Named:{home:P(B),demoted:P(
_),naming:Bo},Keyed:{home:P(B),demoted:P(_),naming:P(Bo),recovery:Xf,number:I}}),Rn=pr(O({role:zf,joined:_,joined_at:I,floor:_,name:me,end:jx}),({role:n,joined:e,joined_at:t,floor:r,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:n,joined:e,
joined_at:t,floor:r,profile:i,demoted:a,naming:c,keys:l}},({role:n,joined:e,joined_at:t,floor:r,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l}})=>{let f=u=>({role:n,joined:e,joined_at:t,
floor:r,name:s,end:u});return f(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),Xd=O({expires:I,uses:P(I)}),Kx=O({maker:B,position:_,use:he({Link:{},Offer:{},Gated:{gate:O({is_paused:Pe,per_minute:P(I)})}})}),ia=pr(O({expires:I,end:Gn(I,Kx)}),({expires:n,
end:[e,t]})=>({expires:n,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:n,uses:e,
origin:t,gate:r})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=r.is_paused||r.per_minute!==null?{kind:"Gated",gate:r}:s;return{expires:n,end:[e,t?{...t,use:o}:void 0]}}),Yf=O({user:B,time:I}),$x=O({read_only:Pe,
slow_s:I,no_circles:Pe,guarded:Pe,heir:P(B),closed:Pe}),Jf={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Wx=O({extensions:Wf}),Gx=O({losses:R(_,1024),name:Gn(Bo,Wx),topic:P(Bo),
rules:$x}),aa=pr(O({name:me,topic:me,full_since:P(_),retention_s:P(I),keys_open:Pe,keys:Gd(st,128),end:Gn(_,Gn(Yf,Gx))}),({end:[n,e],...t})=>{let r=e?.[1],s=r?.name[1];return{...t,seal:n,format:s?Gf:r?
lt:e?Vd:Mn,closed:e?.[0]??null,losses:r?.losses??[],namings:[r?.name[0]??null,r?.topic??null],rules:r?.rules??Jf,extensions:s?.extensions??[]}},({seal:n,format:e,closed:t,losses:r,namings:[s,o],rules:i,
extensions:a,...c})=>{let l=e>lt?{extensions:a}:void 0,f=e>Vd?{losses:r,name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[n,e>Mn?[t,f]:void 0]}}),ca=O({name:me,naming:P(Bo),created:_,is_archived:Pe,
extensions:Wf}),No=O({settings:v,roster:v,members:_,bans:v,invites:v}),Ds=1n<<56n,qs={read(n){let e=No.read(n),t=e.members/Ds;x(t<8n,"Malformed");let r=(o,i,a)=>{let c=t&o?i.read(n):a;return x(!(t&o)||
c!==a,"Malformed"),c},s={channels:r(1n,v,pe),citation:r(2n,_,0n),extensions:r(4n,v,pe)};return{...e,members:e.members%Ds,...s}},write(n,e){let{channels:t,citation:r,extensions:s}=e,o=(t===pe?0n:1n)|(r===
0n?0n:2n)|(s===pe?0n:4n);No.write(n,{...e,members:e.members%Ds+o*Ds}),o&1n&&v.write(n,t),o&2n&&_.write(n,r),o&4n&&v.write(n,s)}},js=he({Settings:{value:v},Roster:{root:v,members:_},Bans:{value:v},Invites:{
value:v},Channels:{value:v},Citation:{value:_},Extensions:{value:v}});function Ks(n){return he({Empty:{},Leaf:{key:B,value:n},Branch:{},Pruned:{value:v}})}var $s=O({version:mt,owner:B,server:B,salt:ot}),Ws=O({version:mt,group:v,previous:v,tenure:I,server:B}),la=O({order:ae(Ws),key:B}),Gs=O({version:mt,group:v,previous:v,owner:B}),zx=O({shared:I,records:st,
owner:B,owner_key:B,has_standing_order:Pe}),Vx=O({shared:I,records:st}),Xx=O({left:R(v),carried:R(Vx),owner:B,owner_keys:R(B),keeps_standing_order:Pe}),Po=pr(O({version:mt,group:v,after:v,server:B,rest:Gn(
zx,Xx)}),({rest:[n,e],...t})=>({...t,overrules:n,settles:e??null}),({overrules:n,settles:e,...t})=>({...t,rest:[n,e??void 0]})),Zf=O({version:mt,group:v,previous:v,tenure:I,server:B,key:B,number:I,copied:I,
order:P(ae(Po)),entrustment:P(Fe)}),Yx=he({StandingOrder:{value:Pe},Standby:{value:P(B)},OwnerKey:{value:B}}),gr=O({version:mt,group:v,previous:v,change:Yx}),gt=he({Genesis:{charter:ae($s),key:B,signature:Fe},
Handoff:{succession:ae(la),release:Fe},Owner:{change:ae(Gs),witness:Fe},Loss:{value:Zf,signature:Fe},Amendment:{amendment:ae(gr),consent:P(Fe),witness:Fe}}),Ve=O({server:B,addresses:R(me,8)}),fa=O({hint:Ve,
serial:_,name:me,web:P(me)}),Yd=he({Card:{value:ae(fa)},Hint:{value:Ve}}),Ut=O({skipped:I,records:R(gt),card:P(ae(fa))});var Xt=O({recovery:B,appointment:Fe,number:I,key:B,signature:Fe}),Jd=he({First:{},Appointing:{value:Xf},Certified:{value:Xt}}),Qf=he({First:{value:v},Group:{id:v,hints:R(Ve)},Handle:{value:me},Home:{value:Ve}}),
ua=O({number:P(I),bytes:st}),eu=O({version:_,bytes:st}),Zd=he({Unlisted:{},Restored:{value:I},Unknown:{}}),ha=pr(O({user:B,certificate:Xt,notes:R(ua),groups:R(v),end:Gn(eu,ue(P(Zd),P(Fe)))}),({end:[n,
e],...t})=>({...t,markers:n,gap:e?e[0]:{kind:"Unlisted"},residence:e?.[1]??null}),({markers:n,gap:e,residence:t,...r})=>({...r,end:[n,e?.kind!=="Unlisted"||t?[e,t]:void 0]})),da=O({home:B,vault:ha}),pa=O(
{home:B,over:v,vault:ha}),Qd=O({notes:R(ua),gap:P(Zd)}),ep=O({user:B,home:B}),ma=O({home:B,recovery:B}),ga=O({user:B,home:B,handle:me,place:_});var Jx=he({ReadOnly:{value:Pe},SlowS:{value:I},NoCircles:{value:Pe},Guarded:{value:Pe},Heir:{value:P(B)},Closed:{value:Pe}}),Zx=he({Name:{value:me},Topic:{value:me},History:{value:Gr},RetentionS:{value:P(
I)},KeysOpen:{value:Pe},Key:{name:me,value:P(st)},Rule:{value:Jx}}),Qx=he({Create:{name:me,history:Gr},Rename:{channel:v,name:me},Archive:{channel:v,is_archived:Pe}}),bn=he({Message:{content_type:me,body:st},
Create:{name:me,history:Gr,profile:oa},Join:{invite:B,proof:Fe,profile:oa},Add:{user:B},Leave:{},Kick:{user:B},Ban:{user:B},Unban:{user:B},SetRole:{user:B,role:zf},SetProfile:{value:oa},Set:{value:Zx},
Invite:{key:B,terms:Xd},Revoke:{key:B},Retract:{position:_,salt_hash:v},Purge:{ranges:R(O({start:_,end:_}))},PassOwnership:{user:B,record:P(ae(Gs))},Removal:{user:B},Expire:{before:_,retention_s:I},Seal:{
position:_,previous:v,server:B},HandoffAborted:{server:B},Upgrade:{},Offer:{user:B},Accept:{},Decline:{},Close:{value:Yf},Home:{home:B,contacts:R(Yd,4)},SetName:{value:me},SetHome:{value:P(B)},Loss:{tenure:I,
first_lost:_,owner:P(O({user:B,is_admitted:Pe}))},Certify:{user:B,certificate:Xt},PauseInvite:{key:B,is_paused:Pe},RateInvite:{key:B,per_minute:P(I)},Standby:{value:P(Ve)},Missing:{ranges:R(O({start:_,
end:_}))},CertifyAtHome:{user:B,certificate:Xt},Channel:{value:Qx},BeginChannel:{value:Gr}}),tp=O({turn:P(I),covers:R(P(Vf),2),signer:Jd}),Uo={turn:null,covers:[],signer:{kind:"First"}},np=O({version:mt,
author:B,salt:ot,deadline:I,content:bn}),tu={read(n){let e=np.read(n);return Object.assign(e,{annex:e.version<lt?Uo:tp.read(n)})},write(n,e){np.write(n,e),e.version>=lt&&tp.write(n,e.annex)}},zr=Io(tu,
O({signature:Fe})),Ot=O({stream:v,entry:zr}),eb=kt("Message","Purge","State","Seal"),rp=he({Full:{time:I,entry:zr,changes:R(js)},Withheld:{time:I,author:v,entry:v,purge:_},Stripped:{time:I,entry:zr,changes:R(
js),purge:_},WithheldChanging:{time:I,author:v,entry:v,changes:R(js),purge:_}}),sp={read(n){let e=rp.read(n);return e.kind!=="WithheldChanging"?e:(x(e.changes.length>0,"Malformed"),{...e,kind:"Withhel\
d"})},write(n,e){let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;rp.write(n,e.kind==="Withheld"&&t?{...e,kind:"WithheldChanging",changes:t}:e)}},zn=O({stream:v,position:_,previous:v,tree:v,
tenure:I,time:I,class:eb,messages:_,state:v,author:v,entry:v}),wr=O({stream:v,position:_,id:v}),op=O({position:_,previous:v,peaks:R(v),roots:qs,messages:_,tenure:I,time:I});var tb=n=>n/2**32|0,nb=n=>n>>>0;function ip(n,e,t,r){let s=tb(t),o=nb(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var Do=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){Wn(e,"blockLen"),Wn(t,"outputLen"),Wn(r,"padOffset"),Fd(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Ff(this.buffer)}update(e){Df(this),on(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=Ff(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Df(this),qd(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),ip(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function nu(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var ru=nu(new Uint32Array(8),Math.sqrt,-1516613119);var su=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var ap=nu(new Int32Array(64),Math.cbrt,-366505483),wa=new Int32Array(new ArrayBuffer(64)),ou=!1;function fp(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var rb=new Int32Array(8);function up(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let y=e[d+1&15],w=e[d+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[d+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[d]=p}f=((l+ap[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}f=((l+ap[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function sb(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),up(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)fp(i,a,o[a>>>2]);return i}function ob(n,e,t,r){let s=!ou,o=s?wa:new Int32Array(16),i=s?rb:new Int32Array(8);s&&(ou=!0);try{return sb(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(ou=!1)}}function ib(n,e){let t=n.outputLen;return qf(n,119,(r,s)=>ob(r,s,e,t))}var au=class extends Do{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)wa[r]=e.getInt32(t,!1);up(this.S,wa)}roundClean(){for(let e=0;e<16;e++)wa[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},cu=class extends au{constructor(){super(
32,ru)}};var cp=(()=>{let n=new Uint32Array(160),e=BigInt,t=e(2),r=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/r;while(l<f);n[i++]=Number(f/s),n[i++]=Number(f%s)}return n})(),ya=new Uint32Array(16),xa=new Uint32Array(16),ab=new Int32Array(16),iu=!1;function hp(n,e,t){let r=n[0]|0,s=n[1]|
0,o=n[2]|0,i=n[3]|0,a=n[4]|0,c=n[5]|0,l=n[6]|0,f=n[7]|0,u=n[8]|0,h=n[9]|0,d=n[10]|0,p=n[11]|0,m=n[12]|0,g=n[13]|0,y=n[14]|0,w=n[15]|0;for(let S=0;S<80;S++){let M=S&15;if(S>=16){let A=e[M+1&15],H=t[M+1&
15],q=e[M+14&15],$=t[M+14&15],oe=A>>>1^H<<31^A>>>8^H<<24^A>>>7,le=A<<31^H>>>1^A<<24^H>>>8^A<<25^H>>>7,ie=q>>>19^$<<13^q<<3^$>>>29^q>>>6,ke=q<<13^$>>>19^q>>>29^$<<3^q<<26^$>>>6,Re=t[M+9&15]+t[M]+(le>>>
0)+(ke>>>0);e[M]=e[M+9&15]+e[M]+oe+ie+(Re/2**32|0),t[M]=Re}let T=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,C=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,j=(w>>>0)+cp[2*S+1]+t[M]+((g^h&(p^g))>>>0)+(C>>>0),D=y+cp[2*
S]+e[M]+(m^u&(d^m))+T,W=r>>>28^s<<4^r<<30^s>>>2^r<<25^s>>>7,L=r<<4^s>>>28^r>>>2^s<<30^r>>>7^s<<25,te=r&o^a&(r^o),Z=s&i^c&(s^i);y=m,w=g,m=d,g=p,d=u,p=h;let U=(f>>>0)+j;u=l+D+(U/2**32|0)|0,h=U|0,l=a,f=c,
a=o,c=i,o=r,i=s;let G=j+(L>>>0)+(Z>>>0);r=D+W+te+(G/2**32|0)|0,s=G|0}let k=(n[1]>>>0)+(s>>>0);n[0]+=r+(k/2**32|0),n[1]=k,k=(n[3]>>>0)+(i>>>0),n[2]+=o+(k/2**32|0),n[3]=k,k=(n[5]>>>0)+(c>>>0),n[4]+=a+(k/
2**32|0),n[5]=k,k=(n[7]>>>0)+(f>>>0),n[6]+=l+(k/2**32|0),n[7]=k,k=(n[9]>>>0)+(h>>>0),n[8]+=u+(k/2**32|0),n[9]=k,k=(n[11]>>>0)+(p>>>0),n[10]+=d+(k/2**32|0),n[11]=k,k=(n[13]>>>0)+(g>>>0),n[12]+=m+(k/2**
32|0),n[13]=k,k=(n[15]>>>0)+(w>>>0),n[14]+=y+(k/2**32|0),n[15]=k}function lp(n,e,t){if(t+4<=e)return n[t]<<24|n[t+1]<<16|n[t+2]<<8|n[t+3];let r=0;for(let s=0;s<4&&t+s<=e;s++)r|=(t+s<e?n[t+s]:128)<<24-
8*s;return r}function cb(n,e,t,r,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=lp(n,e,l+f*8),i[f]=lp(n,e,l+f*8+4);l+128===a&&(i[15]=e*8),hp(s,o,i)}let c=new Uint8Array(
r);for(let l=0;l<r;l+=4)fp(c,l,s[l>>>2]);return c}function lb(n,e,t,r){let s=!iu,o=s?ab:new Int32Array(16),i=s?ya:new Uint32Array(16),a=s?xa:new Uint32Array(16);s&&(iu=!0);try{return cb(n,e,t,r,o,i,a)}finally{
sa(o,i,a),s&&(iu=!1)}}function fb(n,e){let t=n.outputLen;return qf(n,239,(r,s)=>lb(r,s,e,t))}var lu=class extends Do{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=8)ya[r]=e.getUint32(t),xa[r]=e.getUint32(t+4);hp(this.S,ya,xa)}roundClean(){sa(ya,xa)}destroy(){
this.destroyed=!0,sa(this.buffer,this.S)}},fu=class extends lu{constructor(){super(64,su)}};var ba=ib(jf(()=>new cu,Kf(1)),ru);var uu=fb(jf(()=>new fu,Kf(3)),su);var ka=kt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived"),ub={read(n){let e=ka.
read(n);return e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(n)}:e},write(n,e){ka.write(n,Tn(e)),typeof e!="string"&&I.write(n,e.value)}};function Tn(n){return typeof n==
"string"?n:n.kind}function Sa(n){return du(n,"WrongTurn")}function du(n,e){let t=n?.kind==="Refused"&&n.value;return typeof t=="object"&&t.kind===e?t.value:null}var hb=O({circle:v,name:me,maker:B,expires:I}),
db=he({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),pb=he({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:mt},NoRoom:{},Clocks:{value:db}}),pu=he(
{Committed:{value:zn},Joined:{},Refused:{value:ub},Handoff:{value:pb},Pages:{value:v},Offers:{value:R(hb,256)},Homes:{homes:R(Ve,3),last:v},Attempt:{value:_},Seal:{value:P(zr)},Among:{index:I,siblings:R(
v,11)},Returns:{value:R(ue(v,_),2048)},Own:{value:R(ue(_,v),1024)},Current:{}}),cn=O({group:v,tenure:I,time:I,request:P(v),heads:R(wr,2048),verdicts:R(pu,258)}),hu=O({opening:op,slots:st,closing:R(v)}),
mu=O({positions:O({start:_,end:_}),subtrees:R(v,106),last:he({Id:{value:v},Header:{value:zn}}),changes:R(js,7)}),mb=O({span:hu,skips:st,purges:R(hu)}),Vr=2048,Fo=524288,dp=O({header:zn,peaks:R(v),closing:R(
v)}),gb=O({head:P(O({header:zn,peaks:R(v),roots:qs})),settings:aa,membership:R(Ks(Rn),Fo),seal:P(hu),known:P(dp),page:P(mb),warrants:R(zr),below_floor:P(O({commit:dp,roots:qs}))}),wb=he({Roster:{value:R(
Ks(Rn),Fo)},Bans:{value:R(Ks(_),Fo)},Invites:{value:R(Ks(ia),Fo)},Channels:{value:R(Ks(ca),Fo)}}),yb=he({Slots:{value:st},Skip:{value:mu}}),xb=O({what:kt("Group","DeletedGroup","User","Key"),reason:me}),
gu=he({Bytes:{retry_after_s:I},Length:{bytes_max:I},Circles:{most:I},Registrations:{retry_after_s:I}}),bb=he({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},
BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:xb},OverQuota:{value:gu},BadToken:{},Overtaken:{place:_},OlderCopy:{},HistoryLost:{}}),Ea=O({server:B,nonce:ot}),vb=he({Waiting:{},Idle:{},UpstreamDown:{},
Check:{value:Ea},CutOff:{}}),Aa=O({salt:ot,bytes:st}),va=ae(cn),pp=he({Chain:{value:Ut},Verdicts:{value:va},Snapshot:{statement:va,streams:R(gb,Vr)},Listing:{statement:va,header:zn,roots:qs,through:v,
rows:wb},Tail:{statement:va,steps:R(yb,16384),warrants:R(zr)},Renew:{},Done:{},Problem:{value:bb},Status:{value:vb},Offers:{},Attested:{value:ae(Ea)},Parcel:{value:Aa},Vouch:_o,Branches:{chain:Ut,rivals:R(
Ut,4)},Vault:{value:ha},Lag:{value:P(I)},Markers:{value:eu}}),mp=O({header:zn,peaks:R(v),start:_,before:R(v),ids:R(v,4096),closing:R(v)});var Oa=O({user:B,home:B,group:v,known:I,tenure:I,last:P(v),hints:R(Ve),certificate:P(Xt)}),Ma=O({user:B,home:B,handle:me,certificate:P(Xt),place:_}),kb=he({Named:{},Rescue:{},Newest:{value:P(Ve)},Kept:{
rival_loss:I}}),Ta=O({group:v,tenure:I,record:P(v),nonce:ot,entries:R(Ot),home:P(Ve),sealed:P(O({from:B,parcel:Aa}))}),Sb=he({From:{start:_,count:I},Before:{end:_,count:I},MessagesFrom:{start:_,end:_,
count:I},MessagesBefore:{start:_,end:_,count:I}}),wu=O({stream:v,known:P(_),window:Sb}),gp=kt("Full","Messages","Heads"),Eb=kt("Roster","Bans","Invites","Channels"),Ab=he({Open:{joins:R(Ot),wants:R(wu),
tail:P(gp),home:P(Ve),channels:R(ue(v,gp))},Read:{value:wu},List:{stream:v,map:Eb,from:v,rows:I},HandOff:{order:ae(Ws),target:Ve,attempt:P(_)},Heads:{},Offers:{after:v},Homes:{},Seal:{stream:v,tenure:I},
Own:{stream:v,from:_},Members:{want:wu,users:R(B)},Check:{held:v,channels:R(v)}}),zs=O({group:v,tenure:I,record:P(v),user:B,via:P(B),nonce:ot,expires:I,operation:Ab,certificate:P(Xt)}),Ob=he({Submit:{
value:Ta},Ask:{ask:ae(zs),secret:ot}}),Ra=O({server:B,group:v,chain:Ut}),Mb=O({heads:R(wr),homes:R(Ve),statements:R(ae(cn))}),yu=O({server:B,group:v,records:R(gt),attempt:_,terms:P(Mb)}),xu=O({server:B,
group:v,tenure:I,parcel:P(Aa),member:P(B)}),wp=O({certificate:Xt,signature:Fe}),yp=he({Chain:{group:v,known:I,last:P(v)},Lookup:{value:ae(Oa)},Submit:{value:Ta},Ask:{value:ae(zs)},Register:{value:ae(Ma)},
Found:{value:ae($s)},Witness:{group:v,chain:Ut,statement:P(ae(cn))},ViaHome:{lookup:ae(Oa),request:Ob,time_left_ms:I,chain:P(Ut)},Attest:{value:ot},Reached:{value:ae(Ea)},Endorse:{value:ae(Ra)},Mandate:{
value:ae(yu)},Deliver:{value:ae(xu)},Tell:_o,Vouch:_o,Compare:{group:v,chain:P(Ut)},Reopen:{chain:Ut,order:ae(Po),cosignature:P(wp),choice:kb},Amend:{value:ae(gr)},Certify:{group:v,tenure:I,user:B,certificate:Xt,
residence:P(Fe)},Deposit:{value:ae(da)},Recall:{value:ae(ma)},Unregister:{value:ae(ga)},Appoint:{amendment:ae(gr),hint:Ve},Lag:{word:ae(Ra),cosignature:P(wp),clock:I},RegisterWithToken:{registration:ae(
Ma),token:me},Relist:{value:ae(pa)}});var Xr=ae(cn),bu=O({salt:ot,signatures:R(Fe)}),yr=he({Fork:{group:v,records:R(gt),first:Xr,second:Xr},BeyondSeal:{group:v,records:R(gt),statement:Xr,seal:Ot},Branches:{group:v,records:R(gt),first:gt,second:gt},
OtherPast:{group:v,records:R(gt),first:Xr,second:Xr,past:mp},Rollback:{group:v,records:R(gt),first:Xr,second:Xr,ask:zs,precedents:bu}});var Ca=1,La=16,xp=O({witness:B,time:I,root:v}),Rb=O({witness:B,time:I,record:v,path:R(v,14),signature:Fe}),bp=O({witnesses:R(B,La),held:P(ue(I,_))}),vp=O({vouches:R(Rb,La),chain:P(Ut)});var Vs=globalThis.process?.getBuiltinModule?.("node:crypto");var qo=new Lo;function Q(n,e){return t=>(qo.clear(),qo.number(1,n),e.write(qo,t),Vs?.hash?.("sha256",qo.finish())??et(ba(qo.finish())))}var jo=ue(v,v),b={entry:Q(1,Io(O({group:v,stream:v}),tu)),signedEntry:Q(
2,ue(v,Fe)),salt:Q(3,ot),author:Q(4,jo),commit:Q(5,zn),treeNode:Q(6,jo),treeRoot:Q(7,jo),mapPath:Q(8,B),mapLeaf:n=>Q(9,ue(B,n)),mapBranch:Q(10,jo),settings:Q(11,aa),state:Ib,circle:Q(13,v),admission:Q(
14,O({group:v,stream:v,user:B})),record:Q(15,gt),charter:Q(16,$s),founding:Q(17,ue(ae($s),B)),order:Q(18,Ws),succession:Q(19,la),release:Q(20,ae(la)),ownerChange:Q(21,Gs),card:Q(22,fa),statement:_b,flatStatement:Q(
23,cn),ask:Q(24,zs),submit:Q(25,Ta),parcelKey:Q(31,O({use:me,shared:v,receiver:B,salt:ot})),lookup:Q(26,Oa),registration:Q(27,Ma),link:Q(28,st),witness:Q(30,ae(Gs)),nonce:Q(32,ot),pages:Q(33,R(P(O({start:_,
count:_,withheld:R(ue(_,_)),skipped:R(ue(_,_))})))),endorsement:Q(35,Ra),mandate:Q(36,yu),delivery:Q(37,xu),head:Q(80,wr),heads:Q(81,O({group:v,tenure:I,time:I,request:P(v),root:v,verdicts:R(pu)})),text:Q(
82,ue(ot,me)),heldHeads:Q(84,R(v)),precedents:Q(85,bu),appointment:Q(90,ue(B,B)),certificate:Q(91,O({user:B,number:I,key:B})),recoverySeed:Q(92,ot),signingSeed:Q(93,ue(ot,I)),sealingKey:Q(94,v),deposit:Q(
95,da),recall:Q(96,ma),relisting:Q(98,pa),vaultList:Q(99,Qd),residence:Q(100,ep),unregistration:Q(97,ga),vouch:Q(50,xp),vouchLeaf:Q(51,v),vouchNode:Q(52,jo),lossOrder:Q(60,Po),loss:Q(61,Zf),amendment:Q(
62,gr),consent:Q(63,ae(gr)),entrustment:Q(65,Ws),amendmentWitness:Q(64,ue(ae(gr),P(Fe)))},Tb=Q(12,No),Cb=Q(12,Io(No,O({channels:v,citation:_}))),Lb=Q(12,O({inner:v,members:_,extensions:v}));function Ib(n){
let e=n.channels===pe&&n.citation===0n?Tb(n):Cb(n);return n.extensions===pe?e:Lb({...n,inner:e})}function vu(n){let e=[n.map(b.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((r,s,o)=>s%2?[]:
[b.treeNode([r,o[s+1]??pe])]);return e}function _b(n){let{heads:e,verdicts:t}=n,[r,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({...n,root:vu(e).at(-1)?.[0]??pe});if(!r||s?.kind!=="Among")return b.
flatStatement(n);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads({...n,root:s.siblings.reduce(o,b.head(r)),verdicts:t.slice(0,-1)})}function _a(n,e,t=()=>{}){if(!Array.isArray(n))throw new TypeError(`"${e}" expected array, got type=${typeof n}`);for(let r=0;r<n.length;r++)t(n[r],`${e}[${r}]`);return n}var ht=(n,e,t)=>on(n,e,t),Xs=Wn;function xr(n,e="object"){if(n===null||typeof n!="object"||Array.isArray(n)||ArrayBuffer.isView(n)||Object.prototype.toString.call(n)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof n}`);return n}var kp=(n,e)=>Object.prototype.hasOwnProperty.call(n,e);function qe(n,e){let t=n;if(kp(t,e))return n[e];if(e in t){for(let r=Object.
getPrototypeOf(t);r!==null;r=Object.getPrototypeOf(r))if(kp(r,e)){if(r===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Yr(n,e){if(typeof n!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof n}`);return n}var Ep=et,ku=(...n)=>Vt(...n),Ap=n=>ze(n),Ko=na,$o=n=>Us(n),Ia=BigInt(0),Sp=BigInt(1),Bb=n=>n?`"${n}" `:
"";function ln(n,e=""){if(typeof n!="boolean")throw new TypeError(Bb(e)+"expected boolean, got type="+typeof n);return n}function Nb(n){if(typeof n=="bigint"){if(!br(n))throw new RangeError("positive \
bigint expected, got "+n)}else Xs(n);return n}function Wo(n,e=""){if(typeof n!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof n)}if(!Number.isSafeInteger(n)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+n)}}function Op(n){if(typeof n!="string")throw new TypeError("hex string expected, got "+typeof n);return n===""?Ia:BigInt("0x"+n)}function Ba(n){return Op(et(n))}function Vn(n){return Op(et(vn(on(n)).reverse()))}
function Su(n,e){if(Wn(e),e===0)throw new Error("zero output length is invalid");n=Nb(n);let t=e*2,r=n.toString(16);if(r.length>t)throw new RangeError("number is too large");return ze(r.padStart(t,"0"))}
function Na(n,e){return Su(n,e).reverse()}function vn(n){return Uint8Array.from(ht(n))}function br(n){return typeof n=="bigint"&&Ia<=n}function Eu(n,e,t){return br(n)&&br(e)&&br(t)&&e<=n&&n<t}function Jr(n,e,t,r){if(!Eu(e,t,r))throw new RangeError("expected valid "+n+": "+t+" <= n < "+r+
", got "+e)}function Au(n){if(n<Ia)throw new Error("expected non-negative bigint, got "+n);return n===Ia?0:n.toString(2).length}var Mp=n=>(Xs(n,"n"),(Sp<<BigInt(n))-Sp);function fn(n,e={},t={},r="object"){xr(n,r),xr(e,"fields"),xr(t,"optFields");function s(i,a,c){let l=r==="object"?`param "${String(i)}"`:`"${r}.${String(i)}"`,f;if(!c&&a==="function")f=n[i];else try{f=
qe(n,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var bt=BigInt(0),Je=BigInt(1),Zr=BigInt(2),Cp=BigInt(3),Ou=BigInt(4),Lp=BigInt(5),Hb=BigInt(7),Ip=BigInt(8),Pb=BigInt(9),Ub=BigInt(15),_p=BigInt(16),Db=BigInt("0x10000000000000000");function $e(n,e){if(e<=
bt)throw new Error("mod: expected positive modulus, got "+e);let t=n%e;return t>=bt?t:e+t}function Fb(n,e,t){if(t<=Je)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<bt)throw new Error("invalid exponent, negatives unsupported");if(e===bt)return Je;if(e===Je)return n;let r=n%t;if(r<bt&&(r+=t),e<Db){let a=Je;for(;e>
bt;)e&Je&&(a=a*r%t),r=r*r%t,e>>=Je;return a}let s=[];for(;e>bt;)s.push(Number(e&Ub)),e>>=Ou;let o=new Array(16);o[0]=Je,o[1]=r;for(let a=2;a<16;a++)o[a]=o[a-1]*r%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function un(n,e,t){if(t<=Je)throw new Error("pow2: expected modulus > 1, got "+t);if(e<bt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let r=n;for(;e-- >bt;)r*=r,r%=t;return r}function Rp(n,e){if(n===bt)throw new Error("invert: expected non-zero number");if(e<=Je)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=$e(n,e),r=e,s=bt,o=Je;for(;t!==bt;){let a=r/t,c=r-t*a,l=s-o*a;r=t,t=c,s=o,o=l}if(r!==Je)throw new Error("invert: does not exist");return $e(s,e)}function Mu(n,e,t){let r=n;if(!r.eql(r.sqr(e),t))throw new Error("Cannot find square root")}function Ru(n,e){if((n&Je)===bt)throw new Error(e+": expected odd modulus, got "+n)}function Bp(n,e){let t=n,
r=(t.ORDER+Je)/Ou,s=t.pow(e,r);return Mu(t,s,e),s}function qb(n,e){let t=n,r=(t.ORDER-Lp)/Ip,s=t.mul(e,Zr),o=t.pow(s,r),i=t.mul(e,o),a=t.mul(t.mul(i,Zr),o),c=t.mul(i,t.sub(a,t.ONE));return Mu(t,c,e),c}
function jb(n){let e=Ua(n),t=Np(n),r=t(e,e.neg(e.ONE)),s=t(e,r),o=t(e,e.neg(r)),i=(n+Hb)/_p;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,r),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),y=l.cmov(f,u,g);return Mu(l,y,c),y})}function Np(n){if(n<Cp)throw new Error("sqrt is not defined for small field");Ru(n,"tonelliShanks");let e=n-
Je,t=0;for(;e%Zr===bt;)e/=Zr,t++;let r=Zr,s=Ua(n);for(;Go(s,r)===1;)if(r++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Bp;let o=s.pow(r,e),i=(e+Je)/Zr;return function(c,l){
let f=c;if(f.is0(l))return l;if(Go(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let y=Je<<BigInt(u-m-1),w=f.pow(h,y);u=m,h=f.sqr(w),d=
f.mul(d,h),p=f.mul(p,w)}return p}}function Kb(n){return Ru(n,"Fp.sqrt"),n%Ou===Cp?Bp:n%Ip===Lp?qb:n%_p===Pb?jb(n):Np(n)}var Hp=(n,e)=>($e(n,e)&Je)===Je,$b=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Ys(n){if(xr(n,"field"),typeof n.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof n.
ORDER);Wo(n.BYTES,"BYTES"),Wo(n.BITS,"BITS");for(let e of $b)Yr(n[e],"field."+e);if(n.BYTES<1||n.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(n.ORDER<=Je)throw new Error("invali\
d field: expected ORDER > 1, got "+n.ORDER);return n}function Pa(n,e,t=!1){Ys(n),_a(e,"nums"),ln(t,"passZero");let r=n,s=new Array(e.length).fill(t?r.ZERO:void 0),o=e.reduce((a,c,l)=>r.is0(c)?a:(s[l]=a,r.mul(a,c)),r.ONE),i=r.inv(o);return e.reduceRight(
(a,c,l)=>r.is0(c)?a:(s[l]=r.mul(a,s[l]),r.mul(a,c)),i),s}function Go(n,e){Ys(n);let t=n;Ru(t.ORDER,"FpLegendre");let r=(t.ORDER-Je)/Zr,s=t.pow(e,r),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function Wb(n,e){if(e!==void 0&&Xs(e),n<=bt)throw new Error("invalid n length: expected positive n, got "+n);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Au(n);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let r=e!==void 0?e:t,s=Math.ceil(r/8);return{nBitLength:r,nByteLength:s}}var Tp=new WeakMap,
Ha=class{ORDER;BITS;BYTES;isLE;ZERO=bt;ONE=Je;_lengths;_mod;constructor(e,t={}){if(e<=Je)throw new Error("invalid field: expected ORDER > 1, got "+e);let r;this.isLE=!1,fn(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=qe(t,"BITS"),o=qe(t,"sqrt"),i=qe(t,"isLE"),a=qe(t,"allowedLengths"),c=qe(t,"modFromBytes");typeof s=="number"&&(r=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=Wb(e,r);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return $e(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return bt<=e&&e<this.ORDER}is0(e){return e===bt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Je)===Je}neg(e){return $e(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return $e(e*e,this.ORDER)}add(e,t){return $e(e+t,this.ORDER)}sub(e,t){return $e(e-t,this.ORDER)}mul(e,t){return $e(e*t,this.
ORDER)}pow(e,t){return Fb(e,t,this.ORDER)}div(e,t){return $e(e*Rp(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Rp(e,this.ORDER)}sqrt(e){
let t=Tp.get(this);return t||Tp.set(this,t=Kb(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Na(e,this.BYTES):Su(e,this.BYTES)}fromBytes(e,t=!1){ht(e),ln(t,"skipValidation");let{_lengths:r,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(r){if(e.length<1||!r.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+r+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Vn(e):Ba(e);if(a&&(c=$e(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Pa(this,e,!0)}cmov(e,t,r){return ln(r,"condition"),r?t:e}};function Ua(n,e={}){return Object.freeze(Ha.prototype),new Ha(n,e)}var Lu=BigInt(0),zo=BigInt(1),Gb=BigInt(4),Tu=16,Pp=128,zb=5,Up=2**31;function Vo(n){let e=n;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof n);Yr(e.fromAffine,
"Point.fromAffine"),Yr(e.fromBytes,"Point.fromBytes"),Yr(e.fromHex,"Point.fromHex"),xr(e.BASE,"Point.BASE"),xr(e.ZERO,"Point.ZERO"),Ys(e.Fp),Ys(e.Fn)}function Fp(n,e){Vo(n),qp(e,n);let t=Pa(n.Fp,e.map(
r=>r.Z));return e.map((r,s)=>n.fromAffine(r.toAffine(t[s])))}function Vb(n,e,t=1){if(Xs(n,"windowSize"),n<t||n>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+n)}function Xb(n,e){
let t=n*(4*e+128);if(t>Up)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Up/2**20+" MiB")}function Yb(n,e){if(n!==void 0){Yr(n,"randomBytes");try{let t=n(
e);if(!Ko(t)||t.length!==e)return}catch{return}return n}}function qp(n,e){_a(n,"points"),n.forEach((t,r)=>{if(!(t instanceof e))throw new Error("invalid point at index "+r)})}function Jb(n,e,t){if(!Array.
isArray(n))throw new Error("array of scalars expected");n.forEach((r,s)=>{if(!(t===void 0?e.isValid(r):br(r)&&r<t))throw new Error("invalid scalar at index "+s)})}var jp=new WeakMap;function Cu(n){return jp.
get(n)||1}function Zb(n,e){let t=n.double(),r=[n];for(let s=1;s<e;s++)r.push(r[s-1].add(t));return r}function Qb(n,e){let t=2**e,r=t/2,s=BigInt(t-1),o=[];for(;n>Lu;){let i=0;n&zo&&(i=Number(n&s),i>=r&&
(i-=t),n-=BigInt(i)),o.push(i),n>>=zo}return o}function ev(n,e,t){let r=2**e,s=r/2,o=BigInt(r-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(n&o);n>>=i,l>s&&(l-=r,n+=zo),a.push(l)}if(n!==Lu)throw new Error(
"invalid wnaf");return a}function tv(n,e,t){let r=0;for(let o of t)r=Math.max(r,o.length);let s=n;for(let o=r-1;o>=0;o--){o!==r-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Da=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Vo(e),this.randomBytes=Yb(t,Tu),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,r){let s=Math.ceil(r/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:r,windows:s,comp:i}}wnafCachedCT(e,t){let{W:r,windows:s,comp:o}=e,i=2**(r-1),a=ev(t,r,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,r,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
r);return i||(i=this.buildWnafTable(t,e,r),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Eu(t,zo,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,r,s){let o=Cu(e);return o===
1?this.fixedWindowCT(e,t,r):this.wnafCachedCT(this.getWnafPrecomputes(o,e,r,s),t)}mulCT(e,t,r){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,r)}mulCTBlinded(e,t,r){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Pp,o=this.randomBytes(Tu);if(!Ko(o)||o.length!==Tu)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ba(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,r)}fixedWindowCT(e,t,r){let s=zb,o=1<<s,i=Mp(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(r/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===zo?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,r,s){return this.shouldBlind(e,r)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,r){if(this.assertPoint(e),!br(t))throw new Error("invalid scalar");
let s=Cu(e);if(s===1||t>=this.Point.Fn.ORDER)return nv(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,r);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),Vb(t,
this.bits);let r=Math.ceil((this.bits+Pp)/t)+1;Xb(r*2**(t-1),this.Point.Fp.BYTES),jp.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Cu(e)!==1}};function nv(n,e,t,r=!1){if(Vo(n),qp(e,n),
ln(r,"allowOversized"),Jb(t,n.Fn,r?n.Fn.ORDER**Gb:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Zb(i,4)),o=t.map(i=>Qb(i,4));return tv(
n.ZERO,s,o)}function Dp(n,e,t){if(e){if(e.ORDER!==n)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Ys(e),e}else return Ua(n,{isLE:t})}function Kp(n,e,t={},r){if(n!=="weierstrass"&&n!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(r===void 0&&(r=n==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${n} CURVE object`);fn(t);let s=n==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=qe(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(br(l)&&l!==Lu))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Dp(o.p,qe(t,"Fp"),r),a=Dp(o.n,qe(t,"Fn"),r);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Fa(n,e){return function(r){let s=n(r);return{secretKey:s,publicKey:e(s)}}}var qa=BigInt(0),Xo=BigInt(1),ja=BigInt(2),rv=BigInt(4),$p=BigInt(8);function sv(n,e,t,r){let s=n.sqr(t),o=n.sqr(r),i=n.add(n.mul(e.a,s),o),a=n.add(n.ONE,n.mul(e.d,n.mul(s,o)));return n.eql(i,a)}function Wp(n,e={}){
fn(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,r=Kp("edwards",n,t,qe(t,"FpFnLE")),{Fp:s,Fn:o}=r,i=r.CURVE,{h:a}=i;if(Go(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Go(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");fn(t,{},{uvRatio:"function",randomBytes:"function"});let c=qe(t,"r\
andomBytes")??$o,l=qe(t,"uvRatio"),f=ja<<BigInt(s.BYTES*8)-Xo;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>Xo)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,S)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,S))}}catch{
return{isValid:!1,value:qa}}}:l;if(!sv(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,S,M=!1){
let T=M?Xo:qa;return Jr("coordinate "+k,S,T,s.ORDER),S}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(S,M,T,C){this.X=p("x",S),this.Y=p("y",M),this.Z=p("z",T,!0),this.T=p("t",C),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof g)throw new Error("extended point not allowed");let{x:M,y:T}=S||{};return p("x",M),p("y",T),new g(M,T,s.ONE,s.mul(M,T))}static fromBytes(S,M=!1){let T=s.BYTES,{a:C,d:j}=i;S=vn(ht(S,T,"\
point")),ln(M,"zip215");let D=vn(S),W=S[T-1];D[T-1]=W&-129;let L=Vn(D),te=M?f:s.ORDER;Jr("point.y",L,qa,te);let Z=s.sqr(L),U=s.sub(Z,s.ONE),G=s.sub(s.mulN(j,Z),C),{isValid:A,value:H}=h(U,G);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let q=u(H),$=(W&128)!==0;if(!M&&s.is0(H)&&$)throw new RangeError("bad point: x=0 and x_0=1");return $!==q&&(H=s.neg(H)),g.fromAffine({x:H,y:M?s.create(L):L})}static fromHex(S,M=!1){
return g.fromBytes(Ap(S),M)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,M=!0){return ln(M,"isLazy"),w.setWindowSize(this,S),M||this.multiply(ja),this}assertValidity(){
let S=this,{a:M,d:T}=i;if(S.is0())throw new RangeError("bad point: ZERO");let{X:C,Y:j,Z:D,T:W}=S,L=s.sqr(C),te=s.sqr(j),Z=s.sqr(D),U=s.sqr(Z),G=s.mul(L,M),A=s.mul(s.add(G,te),Z),H=s.add(U,s.mul(T,s.mul(
L,te)));if(!s.eql(A,H))throw new RangeError("bad point: equation left != right (1)");let q=s.mul(C,j),$=s.mul(D,W);if(!s.eql(q,$))throw new RangeError("bad point: equation left != right (2)")}equals(S){
m(S);let{X:M,Y:T,Z:C}=this,{X:j,Y:D,Z:W}=S,L=s.mul(M,W),te=s.mul(j,C),Z=s.mul(T,W),U=s.mul(D,C);return s.eql(L,te)&&s.eql(Z,U)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:S,Y:M,Z:T}=this,C=s.sqr(S),j=s.sqr(M),D=s.mul(s.sqr(T),ja),W=d(C),L=s.addN(S,M),te=s.sub(s.subN(s.sqr(L),C),j),Z=s.addN(W,j),U=s.subN(Z,D),G=s.subN(W,j),A=s.mul(
te,U),H=s.mul(Z,G),q=s.mul(te,G),$=s.mul(U,Z);return new g(A,H,$,q)}add(S){m(S);let{d:M}=i,{X:T,Y:C,Z:j,T:D}=this,{X:W,Y:L,Z:te,T:Z}=S,U=s.mul(T,W),G=s.mul(C,L),A=s.mul(s.mulN(D,M),Z),H=s.mul(j,te),q=s.
sub(s.subN(s.mulN(s.addN(T,C),s.addN(W,L)),U),G),$=s.subN(H,A),oe=s.addN(H,A),le=s.sub(G,d(U)),ie=s.mul(q,$),ke=s.mul(oe,le),Re=s.mul(q,le),nt=s.mul($,oe);return new g(ie,ke,nt,Re)}subtract(S){return m(
S),this.add(S.negate())}multiply(S){if(!o.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:M,f:T}=w.mulSecret(this,S,a,y);return y([M,T])[0]}multiplyUnsafe(S){if(!o.
isValid(S))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return S===qa?g.ZERO:this.is0()||S===Xo?this:w.mulUnsafe(this,S,y)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return w.mulUnsafe(this,i.n).is0()}toAffine(S){let M=this,T=S;if(T!=null&&typeof T!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof T);let{X:C,Y:j,Z:D}=M,W=M.is0();T==null&&
(T=W?s.create($p):s.inv(D));let L=s.mul(C,T),te=s.mul(j,T),Z=s.mul(D,T);if(W)return{x:s.ZERO,y:s.ONE};if(!s.eql(Z,s.ONE))throw new Error("invZ was invalid");return{x:L,y:te}}clearCofactor(){return a===
Xo?this:a===ja?this.double():a===rv?this.double().double():a===$p?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:S,y:M}=this.toAffine(),T=s.toBytes(M);return T[T.length-1]|=u(S)?
128:0,T}toHex(){return Ep(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let y=k=>Fp(g,k),w=new Da(g,c);return w.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function Gp(n,e,t={}){if(Vo(n),typeof e!="function")throw new Error('"hash" function param is required');let r=e,s=t;fn(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=qe(s,"prehash"),{BASE:i,Fp:a,Fn:c}=n;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=r.outputLen,f=2*a.BYTES;if(l!==void 0&&(Wo(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=qe(s,"randomBytes")??$o,h=qe(s,"toMontgomery"),
d=qe(s,"toMontgomerySecret"),p=qe(s,"adjustScalarBytes"),m=p===void 0?A=>A:p,g=qe(s,"domain"),y=g===void 0?(A,H,q)=>{if(ln(q,"phflag"),H.length||q)throw new Error("Contexts/pre-hash are not supported");
return A}:g;function w(A){return c.create(Vn(A))}function k(A){let H=L.secretKey;ht(A,L.secretKey,"secretKey");let q=ht(r(A),2*H,"hashedSecretKey"),$=m(q.slice(0,H)),oe=q.slice(H,2*H),le=w($);return{head:$,
prefix:oe,scalar:le}}function S(A){let{head:H,prefix:q,scalar:$}=k(A),oe=i.multiply($),le=oe.toBytes();return{head:H,prefix:q,scalar:$,point:oe,pointBytes:le}}function M(A){return S(A).pointBytes}function T(A=Uint8Array.
of(),...H){let q=ku(...H);return w(r(y(q,ht(A,void 0,"context"),!!o)))}function C(A,H,q={}){fn(q,{},{},"options"),A=vn(ht(A,void 0,"message"));let $=qe(q,"context");$!==void 0&&($=vn(ht($,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:oe,scalar:le,pointBytes:ie}=S(H),ke=T($,oe,A),Re=i.multiply(ke).toBytes(),nt=T($,Re,ie,A),De=c.create(ke+nt*le);if(!c.isValid(De))throw new Error("sign failed: invalid s");
let Oe=ku(Re,c.toBytes(De));return ht(Oe,L.signature,"result")}let j={zip215:qe(s,"zip215")};function D(A,H,q,$=j){fn($);let oe=qe($,"context"),le=qe($,"zip215"),ie=le===void 0?!!j.zip215:le,ke=L.signature;
A=vn(ht(A,ke,"signature")),H=ht(H,void 0,"message"),q=vn(ht(q,L.publicKey,"publicKey")),ie!==void 0&&ln(ie,"zip215"),y(Uint8Array.of(),oe===void 0?Uint8Array.of():ht(oe,void 0,"context"),!!o),o&&(H=o(
H));let Re=ke/2,nt=A.subarray(0,Re),De=Vn(A.subarray(Re,ke)),Oe,at,rt;try{Oe=n.fromBytes(q,ie),at=n.fromBytes(nt,ie),rt=i.multiplyUnsafe(De)}catch{return!1}if(!ie&&Oe.isSmallOrder())return!1;let ct=T(
oe,nt,q,H);return at.add(Oe.multiplyUnsafe(ct)).subtract(rt).clearCofactor().is0()}let W=a.BYTES,L={secretKey:W,publicKey:W,signature:2*W,seed:W};function te(A){return A=A===void 0?u(L.seed):A,ht(A,L.
seed,"seed")}function Z(A){return Ko(A)&&A.length===L.secretKey}function U(A,H){H!==void 0&&ln(H,"zip215");try{return!!n.fromBytes(A,H===void 0?j.zip215:H)}catch{return!1}}let G={getExtendedPublicKey:S,
randomSecretKey:te,isValidSecretKey:Z,isValidPublicKey:U,toMontgomery(A){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(n.fromBytes(A))},toMontgomerySecret(A){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(A)}};return Object.freeze(L),Object.freeze(G),Object.freeze({keygen:Fa(te,M),getPublicKey:M,sign:C,verify:D,
utils:G,Point:n,lengths:L})}var Qr=BigInt(0),hn=BigInt(1),Ka=BigInt(2);function zp(n,e){return n+e-(e>>hn<<hn)}function ov(n){let e=BigInt(6)*n;return(t,r,s)=>{let o=r+s,a=((e+s-r)*t+r)%n;return{x_2:a,x_3:o-a}}}function iv(n){fn(n,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=n;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:qe(e,"randomBytes"),scalarMultBase:qe(e,"scalarMultBase")})}function Vp(n){let e=iv(n),{P:t,type:r,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=r==="x25519";if(!c&&r!=="x448")throw new Error("invalid type");let l=i===void 0?$o:i,f=c?255:448,u=ov(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?Ka**
BigInt(254):Ka**BigInt(447),g=c?BigInt(8)*(Ka**BigInt(251)-hn):BigInt(4)*(Ka**BigInt(445)-hn),y=m+g+hn,w=A=>$e(A,t),k=S(d);function S(A){return Na(w(A),h)}function M(A){let H=vn(ht(A,h,"uCoordinate"));
return c&&(H[31]&=127),w(Vn(H))}function T(A){return Vn(s(vn(ht(A,h,"scalar"))))}let C=new Set(c?[Qr,hn,t-hn,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Qr,hn,t-hn]);function j(A,H){let q=M(H);if(C.has(q))throw new Error("invalid private or public key received");let $=te(
q,T(A));if($===Qr)throw new Error("invalid private or public key received");return S($)}function D(A){if(a===void 0)return j(A,k);let H=T(A);Jr("scalar",H,m,y);let q=w(a(H));if(q===Qr)throw new Error(
"invalid private or public key received");return S(q)}let W=D,L=j;function te(A,H){Jr("u",A,Qr,t),Jr("scalar",H,m,y);let q=H,$=t+A,oe=hn,le=Qr,ie=A,ke=hn,Re=q^q>>hn;for(let Oe=BigInt(f-1);Oe>=Qr;Oe--){
let at=zp(t,Re>>Oe);({x_2:oe,x_3:ie}=u(at,oe,ie)),{x_2:le,x_3:ke}=u(at,le,ke);let rt=oe+le,ct=w(rt*rt),$n=oe-le,hr=w($n*$n),$r=ct-hr,Ls=ie+ke,Is=ie-ke,_s=w(Is*rt),Bs=w(Ls*$n),Ns=_s+Bs,Hs=_s-Bs;ie=w(Ns*
Ns),ke=w($*w(Hs*Hs)),oe=w(ct*hr),le=w($r*(ct+w(p*$r)))}let nt=zp(t,q);({x_2:oe,x_3:ie}=u(nt,oe,ie)),{x_2:le,x_3:ke}=u(nt,le,ke);let De=o(le);return w(oe*De)}let Z={secretKey:h,publicKey:h,seed:h},U=A=>(A=
A===void 0?l(h):A,ht(A,Z.seed,"seed"),A),G={randomSecretKey:U};return Object.freeze(Z),Object.freeze(G),Object.freeze({keygen:Fa(U,W),getSharedSecret:L,getPublicKey:W,scalarMult:j,scalarMultBase:D,utils:G,
GuBytes:k.slice(),lengths:Z})}var Xp=BigInt(0),Iu=BigInt(1),Yp=BigInt(2),av=BigInt(3),cv=BigInt(5),lv=BigInt(8),$a=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),fv={p:$a,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:lv,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Qp(n){let e=BigInt(
10),t=BigInt(20),r=BigInt(40),s=BigInt(80),o=$a,a=n*n%o*n%o,c=un(a,Yp,o)*a%o,l=un(c,Iu,o)*n%o,f=un(l,cv,o)*l%o,u=un(f,e,o)*f%o,h=un(u,t,o)*u%o,d=un(h,r,o)*h%o,p=un(d,s,o)*d%o,m=un(p,s,o)*d%o,g=un(m,e,
o)*f%o;return{pow_p_5_8:un(g,Yp,o)*n%o,b2:a}}function _u(n){return n[0]&=248,n[31]&=127,n[31]|=64,n}var Jp=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function uv(n,e){
let t=$a,r=$e(e*e*e,t),s=$e(r*r*e,t),o=Qp(n*s).pow_p_5_8,i=$e(n*r*o,t),a=$e(e*i*i,t),c=i,l=$e(i*Jp,t),f=a===n,u=a===$e(-n,t),h=a===$e(-n*Jp,t);return f&&(i=c),(u||h)&&(i=l),Hp(i,t)&&(i=$e(-i,t)),{isValid:f||
u,value:i}}var Yo=Wp(fv,{uvRatio:uv}),Zp=Yo.Fp;function hv(n){let{y:e}=n;return Zp.toBytes(Zp.div(Iu+e,Iu-e))}function dv(n){let e=Yo.Fp.BYTES;return on(n,e),_u(uu(n.subarray(0,e))).slice(0,e)}function pv(n){return Gp(Yo,uu,Object.assign({adjustScalarBytes:_u,toMontgomery:hv,toMontgomerySecret:dv,zip215:!0},n))}var es=pv({});var em=(()=>{let n=$a,e=t=>{let{pow_p_5_8:r,b2:s}=Qp(t);return $e(un(r,av,n)*s,n)};return Vp({P:n,type:"x25519",powPminus2:e,adjustScalarBytes:_u,scalarMultBase:t=>{let r=$e(t,Yo.Fn.ORDER);if(r===Xp)return Xp;
let s=Yo.BASE.multiply(r);return $e((s.Z+s.Y)*e($e(s.Z-s.Y,n)),n)}})})();var tm=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var mv=On("guildhall\0"),gv=ze("302e020100300506032b657004220420");function nm(n){return`${n.slice(0,62)}${Number.parseInt(n.slice(62),16)&127}`.toLowerCase()}var wv=new Set([...tm,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(nm));function rm(n){return wv.has(nm(n))}function Bu(n){return Vt(mv,ze(n))}function Mt(n){return et(Us(n))}var Ct=class{#e;#t;public;constructor(e=Mt(32)){this.#e=ze(e.trim());
let t=Vt(gv,on(this.#e,32));this.#t=Vs?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let r=this.#t?.export({format:"jwk"}).x;this.public=et(r?Buffer.from(r,"base64url"):es.getPublicKey(this.#e))}exportSeed(){
return et(this.#e)}sign(e){let t=Bu(e);return et((this.#t&&Vs?.sign(null,t,this.#t))??es.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Dt(n,e,t){if(rm(n))return!1;let[
r,s,o]=[ze(n),Bu(e),ze(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(r).toString("base64url")});return Vs?.verify(null,s,{key:i(),format:"jwk"},o)?!0:es.verify(o,s,r,{zip215:!0})}catch{return!1}}
async function Wa(n){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",ze(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!rm(s)&&a.verify("E\
d25519",c,ze(i),Bu(o))},r=await Promise.all(n.map(s=>t(s).catch(()=>!1)));return n.every((s,o)=>r[o]||Dt(...s))}function Lt(n,e,{value:t,signature:r}){return Dt(n,e(t),r)}var E={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,
handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};
function tt(n,e){return n.length<=e&&On(n).length<=e}function Js(n,e=Fs){let t=e===Mn?E.format1BodyBytes:E.bodyBytes;switch(n.kind){case"Message":return tt(n.content_type,E.labelBytes)&&n.body.length<=
t;case"Create":return tt(n.name,E.streamNameBytes)&&tt(n.profile.name,E.labelBytes);case"Join":return tt(n.profile.name,E.labelBytes);case"SetProfile":return tt(n.value.name,E.labelBytes);case"SetName":
return tt(n.value,E.labelBytes);case"Set":return yv(n.value);case"Channel":return n.value.kind==="Archive"||tt(n.value.name,E.streamNameBytes);case"Purge":return n.ranges.length<=E.purgeRanges;case"Mi\
ssing":return n.ranges.length<=E.missingRanges;default:return!0}}function yv(n){switch(n.kind){case"Name":return tt(n.value,E.streamNameBytes);case"Topic":return tt(n.value,E.valueBytes);case"Rule":return n.
value.kind!=="SlowS"||n.value.value<=E.slowS;case"Key":return tt(n.name,E.labelBytes)&&(n.value?.length??0)<=E.valueBytes;default:return!0}}function sm(n){let e=[...n].reduce((t,[r,s])=>t+On(r).length+
s.length,0);return n.size<=E.keys&&e<=E.keysBytes}var za=2n**40n-1n;function fe(n){return n&za}function kn(n){return Number(n>>40n)}function Me(n,e){return(BigInt(n.loss)<<40n)+e}var Ga=n=>n-fe(n),om=n=>n.every((e,t)=>e>(n[t-1]??-1n)),vr=class n{losses;base;static PLAIN=new n(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return om([...this.losses.map(Ga),this.base])&&om([0n,...this.losses.map(fe),e])}runs(){let e=[...this.losses,this.base+za];return e.map((t,r)=>({
start:Ga(t)+fe(e[r-1]??0n),end:t}))}position(e){return e>za?e:Ga(this.losses.find(t=>e<fe(t))??this.base)+e}index(e){let t=this.runs().find(({end:r})=>e<r);return t?fe(e>t.start?e:t.start):e}has(e){return this.
runs().some(({start:t,end:r})=>t<=e&&e<r)}survivors({start:e,end:t}){return this.runs().map(r=>({start:r.start>e?r.start:e,end:r.end<t?r.end:t})).filter(r=>r.start<r.end)}renumbered(e){return this.position(
this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let r=this.losses.map(i=>({start:i,end:this.position(fe(i))}));if(e===t&&Ga(t)<=this.base)return r.filter(
i=>i.end>e);let[s,o]=[r.at(-1)?.end??0n,t|za];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(fe).sort((r,s)=>Number(r-s)).find(r=>this.position(r)!==
e.position(r))??null}};function Xa(n){if(n.kind==="Create")return[n.name,n.profile.name];if(n.kind==="Join")return[n.profile.name];if(n.kind==="SetProfile")return[n.value.name];if(n.kind==="SetName")return[n.value];if(n.kind===
"Channel")return n.value.kind==="Archive"?[]:[n.value.name];let e=n.kind==="Set"?n.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function xv(n,[e="",t=""]){if(n.kind==="Create")return{
...n,name:e,profile:{...n.profile,name:t}};if(n.kind==="Join")return{...n,profile:{...n.profile,name:e}};if(n.kind==="SetProfile")return{...n,value:{...n.value,name:e}};if(n.kind==="SetName")return{...n,
value:e};if(n.kind==="Channel"&&n.value.kind!=="Archive")return{...n,value:{...n.value,name:e}};let r=n.kind==="Set"?n.value:null;return r?.kind==="Name"||r?.kind==="Topic"?{kind:"Set",value:{...r,value:e}}:
n}function im(n){return Xa(n).map(e=>e?{kind:"Salt",value:Mt(16)}:null)}var Nu=n=>n?.kind==="Hash";function ts({annex:n}){return n.covers.some(Nu)}function am({content:n,version:e}){return n.kind==="S\
et"&&n.value.kind==="Key"||e<lt&&Xa(n).some(Boolean)}function cm(n){let[{covers:e},t]=[n.annex,ts(n)],r=n.version>=lt?Xa(n.content):[],s=(o,i)=>r[i]===""===(!o||t)&&(!o||Nu(o)===t);return r.length===e.
length&&e.every(s)}function lm(n,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,n])}]:[n,e]}function fm(n){if(!n.annex.covers.some(Boolean))return n;let[e,t]=[Xa(n.content),[...n.annex.
covers]];return e.forEach((r,s)=>{t[s]&&([e[s],t[s]]=lm(r,t[s]))}),{...n,content:xv(n.content,e),annex:{...n.annex,covers:t}}}function Va(n,e){if(!e)return[n,null];let[t,r]=lm(n,e.cover);return[t,{...e,
cover:r}]}function ns({role:n,joined:e,joined_at:t,floor:r,profile:s,demoted:o,naming:i,keys:a}){let[c,l]=Va(s.name,i);return{role:n,joined:e,joined_at:t,floor:r,profile:{name:c,home:s.home},demoted:o,
naming:l,keys:a}}function um(n){let[e,t]=Va(n.name,n.naming);return{...n,name:e,naming:t}}function Ya(n){let[e,t]=Va(n.name,n.namings[0]),[r,s]=Va(n.topic,n.namings[1]);return b.settings({...n,name:e,
topic:r,namings:[t,s]})}function kr(...n){return!n.some(e=>Nu(e?.cover))}function Hu(n){return n.kind==="Retract"?[fe(n.position)]:(n.kind==="Purge"||n.kind==="Missing"?n.ranges:[]).filter(({start:t,end:r})=>r===
t+1n).map(({start:t})=>fe(t))}function Jo(n,e){return Hu(n).includes(e)}function Ft(n,e,t){let r=t.content.kind==="Create"&&e!==n;return b.entry({group:n,stream:r?pe:e,...fm(t)})}function Xn(n,e){let t=b.circle(Ft(n,pe,e));return e.version<lt||e.content.kind!=="Create"?t:
Uu(t,e.content.history)}function dm(n,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:Pd(b.circle(Ft(n,n,e)),t.history)}function pm(n,{stream:e,entry:t}){
return b.signedEntry([Ft(n,e,t),t.signature])}function It(n){return b.author([n.author,b.salt(n.salt)])}var Zo=2**32-1;function Yt({kind:n}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(n)}function bv(n){return Yt(n)?+(n.kind!=="Join"&&n.kind!=="Accept"):null}function qt(n){return n.kind==="Set"&&n.value.kind==="History"&&n.value.value==="SinceJoin"}function Ja(n){return Mt(
8)+et(re(_,n))}function mm({version:n,content:e,salt:t}){return n>=lt&&qt(e)?Be(_,ze(t.slice(16))):0n}function Za(n,e,t,r,s,o={...Uo,turn:bv(r)},i=Mt(16)){let a={version:Fs,author:n.public,salt:i,deadline:s,
content:r,annex:{...o,covers:im(r)}};return{stream:t,entry:{...a,signature:n.sign(Ft(e,t,a))}}}function Yn({kind:n}){return n==="Message"||n==="Seal"?n:["Retract","Purge","Expire","Missing"].includes(
n)?"Purge":"State"}function Qo({kind:n}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAtHome","Standby","Missing","BeginChannel"].includes(n)}function gm(n){
return n.kind==="SetProfile"?n.value.home:n.kind==="SetHome"?n.value:n.kind==="Create"||n.kind==="Join"?n.profile.home:null}function Qa(n){return n.content.kind==="Close"?n.content.value.user:Cn(n)}function Cn({
author:n,content:e}){return e.kind==="Leave"?n:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function vv({version:n,content:e,annex:t}){let{kind:r}=e;return r==="Channel"||r==="Begin\
Channel"?n>=Gf:t.turn===null&&n>=lt&&Yt(e)||n<lt&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(r)||n<lt&&r==="Set"&&e.value.kind===
"Rule"?!1:!(n===Mn?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(r)}function kv({version:n,content:e,annex:{signer:t}}){return t.kind==="First"?!0:n<lt||Qo(e)?!1:t.kind==="Certified"?
t.value.number>0:e.kind==="Create"||e.kind==="Join"}function hm(n){return n.length>0&&n.every(({start:e,end:t},r)=>e<t&&e>=(n[r-1]?.end??0n))}function wm(n,e,t){let{content:r,deadline:s}=e;if(!vv(e)||
!cm(e)||!kv(e)||!Js(r,e.version)||s<t.time||s>t.time+E.deadlineS)return!1;if(r.kind==="BeginChannel")return t.position===0n&&Ps(t.stream)===r.value;if(r.kind==="Channel")return t.stream===n;if(se(t.stream)&&
!Ud(r))return!1;if(r.kind==="Purge"||r.kind==="Missing"){let o=r.ranges.map(({start:i,end:a})=>({start:fe(i),end:fe(a)}));return hm(r.ranges)&&hm(o)}return r.kind==="Create"?t.position===0n&&(t.stream===
n||t.stream===Xn(n,e)):r.kind!=="Add"||t.stream!==n}var Pu="676833";function Uu(n,e){return`${n.slice(0,-8)}${Pu}${e==="Full"?"01":"00"}`}function ec(n){return n.endsWith(`${Pu}00`)?"SinceJoin":n.endsWith(
`${Pu}01`)?"Full":null}function ym(n,e,t){let r=s=>BigInt(`0x${s.slice(0,16)}`);return n.slice(0,16)+(r(b.mapPath(e))^r(t)).toString(16).padStart(16,"0")}var ne=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},Ze=class extends Error{wasHeard;constructor(e,t,r=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=r}},Ln=class extends Error{constructor(){super("its chain is older than the one asked for")}},Sv={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",Archived:"the channel is \
archived",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},K=class extends Error{refusal;name="Refused";constructor(e){super(Sv[e]??`the gr\
oup's authority refused: ${e}`),this.refusal=e}},dn=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}};function mn(n,e){
if(e==="NotMember")return new dn;let t=new K(e);return e==="DeadlinePassed"||e==="Unsettled"?new _t([n],t):t}var Ue=class extends Error{problem;name="Declined";constructor(e){super(`the server decline\
d: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},Ev={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted t\
his group",User:"blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},wt=class extends Ue{block;name="Blocked";constructor(e){super({kind:"\
Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${Ev[e.what]}${t}`}};function Av(n){switch(n.kind){case"By\
tes":return`you have written all that you may in this group, and have room in ${n.retry_after_s} s`;case"Length":return`you may write at most ${n.bytes_max} bytes at once in this group`;case"Circles":
return`you own as many circles as you may in this group, which is ${n.most}`;case"Registrations":return`your address has registered too often, and may again in ${n.retry_after_s} s`}}var yt=class extends Ue{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=Av(e)}},pn=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${Ho}; `+(e<Ho?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Ov=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Qs(n){if(n.kind==="Blocked")return new wt(n.value);if(n.kind==="OverQuota")return new yt(n.value);let e=n.kind==="BadRequest"&&Ov.exec(n.value)?.[2];return e?new pn(Number(e)):new Ue(n)}var jt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Kt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},_t=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},rs=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},je=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Jn=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Zs=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Jt(n){return n.map(({cause:e})=>e)}function Qe(n,e){
return n instanceof Ue&&n.problem.kind===e}function tc(n){let[e]=Jt(n),t=r=>[_e,Zs,Jn].some(s=>r instanceof s)||r instanceof K&&r.refusal==="WrongHome";return Jt(n).some(t)?"Lied":e instanceof Ue&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof Ln||Qe(e,"UnknownGroup")?"Behind":e instanceof pn||e instanceof Ue&&!Qe(e,"Unavailable")?"Declined":n.some(r=>r instanceof Ze&&r.wasHeard)?"U\
navailable":"Unreachable"}function ss(n,e=[]){return Jt(e).some(r=>Qe(r,"Stopped"))?new Kt:Jt(e).some(r=>Qe(r,"Full"))?new jt:Jt(e).find(r=>r instanceof wt||r instanceof yt)??Du(n)??new ne(n)}function Du(n){
let e=Jt(n).filter(t=>!Qe(t,"UnknownGroup"));return e.every(t=>t instanceof pn)?e.at(-1):void 0}async function Fu(n,e,t){let r=await n.sign(n.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await n.submit([r]);if(typeof s=="string")throw mn(r,s);return dm(n.id,r.entry)}function qu(n,e,t){
return n.write(n.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function ju(n,e,t=!0){return n.write(n.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function ei(n){
let e=[];for await(let t of n.list(n.id,"Channels"))x(e.push(t)<=E.channels,"Rows");return new Map(e.sort(([,t],[,r])=>Number(t.created-r.created)))}function nc(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var rc=n=>n?`"${n}" `:"";function Ku(n,e=""){if(typeof n!=
"boolean")throw new TypeError(rc(e)+"expected boolean, got type="+typeof n);return n}function sc(n,e=""){if(typeof n!="number")throw new TypeError(rc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(
n)||n<0)throw new RangeError(rc(e)+"expected integer >= 0, got "+n);return n}function St(n,e,t=""){if(nc(n)&&(e===void 0||n.length===e))return n;e!==void 0&&sc(e,"length");let r=nc(n),s=e!==void 0?` o\
f length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=rc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function ti(n){return new Uint32Array(n.buffer,n.byteOffset,Math.floor(n.byteLength/4))}function ni(...n){for(let e=0;e<n.length;e++)n[e].fill(0)}var In=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function xt(n){return n<<24&4278190080|n<<8&16711680|n>>>8&65280|n>>>24&255}function Mv(n){for(let e=0;e<n.length;e++)n[e]=xt(n[e]);return n}var ri=In?n=>n:Mv;function Sr(n,e){return!n.byteLength||!e.byteLength?!1:n.buffer===e.buffer&&n.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<n.byteOffset+n.byteLength}function oc(n,e){if(n=St(n),e=St(e),n.length!==e.length)return!1;let t=0;for(let r=0;r<n.length;r++)t|=n[r]^e[r];return t===0}function si(n,e,t=0){for(let r=t;r<n.length;r++)if(nc(n[r]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Rv(n){if(!n)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var ic=(n,e)=>{function t(r,...s){if(St(r,void 0,"key"),n.nonceLength!==void 0){let u=s[0];St(
u,n.varSizeNonce?void 0:n.nonceLength,"nonce"),s[0]=Gu(u)}let o=n.tagLength,i=n.nonceLength!==void 0?1:0;n.withAAD||si(s,!1,i),n.withAAD&&s[i]!==void 0&&St(s[i],void 0,"AAD");let a=e(r,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");St(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=Rv(l),St(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(St(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,n),t};function $u(n,e,t=!0){if(sc(
n,"expectedLength"),Ku(t,"onlyAligned"),e===void 0)return new Uint8Array(n);if(St(e,n,"output"),t&&!Wu(e))throw new Error("invalid output, must be aligned");return e}function Wu(n){return n.byteOffset%4===0}function Gu(n){St(n);let e=new Uint8Array(n.length);return e.set(n),e}var ac=16,Tv=512,Cv=(()=>{let n=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let r=0;r<8;r++)e&1<<r&&(t^=3774873600>>>7-r);n[e]=t}return n})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),be=new Int32Array(4),Zt=new Uint8Array(ac),Er=(n,e)=>n[e]<<24|n[e+1]<<16|n[e+2]<<8|n[e+3],Ar=(n,e)=>n[e+3]<<24|n[e+2]<<16|n[e+1]<<8|n[e];function Lv(n,e,t,r,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;n[h]=0,e[h]=0,t[h]=0,r[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;n[p]=i,e[p]=a,t[p]=c,r[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=n[p],g=e[p],y=t[p],w=r[p];for(let k=1;k<d;k++){let S=h+k,M=p+k;n[M]=m^n[S],e[M]=g^e[S],t[M]=y^t[S],r[M]=w^r[S]}}}}function oi(n,e,t,r,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,y=(p>>>8&255)+512,w=(p&
255)+768;l^=n[m]^n[g]^n[y]^n[w],f^=e[m]^e[g]^e[y]^e[w],u^=t[m]^t[g]^t[y]^t[w],h^=r[m]^r[g]^r[y]^r[w]}else for(let m=0;m<4;m++){let g=Cv[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let y=p>>>
4&15,w=(p&15)+16;l^=n[y]^n[w],f^=e[y]^e[w],u^=t[y]^t[w],h^=r[y]^r[w],p>>>=8}}be[0]=l,be[1]=f,be[2]=u,be[3]=h}function xm(n,e,t){let r=be[0],s=be[1],o=be[2],i=be[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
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
i}function bm(n,e,t,r,s){be[0]=0,be[1]=0,be[2]=0,be[3]=0;let o=s>Tv;return Lv(ge,we,ye,xe,o?4:2,o?8:4,n,e,t,r),o?1024:32}function zu(n,e,t){let r=e.length,s=r-r%ac;if(s>0)if(n===1024)xm(e,s,t);else for(let o=0;o<s;o+=ac)t?oi(ge,we,ye,xe,!1,be[0]^Ar(e,o+12),be[1]^Ar(e,o+8),be[2]^Ar(e,o+4),be[3]^Ar(e,o)):oi(ge,we,ye,xe,!1,
be[0]^Er(e,o),be[1]^Er(e,o+4),be[2]^Er(e,o+8),be[3]^Er(e,o+12));if(s<r){Zt.fill(0),Zt.set(e.subarray(s));try{n===1024?xm(Zt,ac,t):t?oi(ge,we,ye,xe,!1,be[0]^Ar(Zt,12),be[1]^Ar(Zt,8),be[2]^Ar(Zt,4),be[3]^
Ar(Zt,0)):oi(ge,we,ye,xe,!1,be[0]^Er(Zt,0),be[1]^Er(Zt,4),be[2]^Er(Zt,8),be[3]^Er(Zt,12))}finally{Zt.fill(0)}}}function Vu(n,e,t,r,s){oi(ge,we,ye,xe,n===1024,be[0]^e,be[1]^t,be[2]^r,be[3]^s)}function vm(){
return be}function km(n){be.fill(0),Zt.fill(0),ge.fill(0,0,n),we.fill(0,0,n),ye.fill(0,0,n),xe.fill(0,0,n)}var Xu=16;var Bv=283;function Tm(n){if(![16,24,32].includes(n.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+n.length)}function Yu(n){return n<<1^Bv&-(n>>7)}function Sm(n,e){
let t=0;for(;e>0;e>>=1)t^=n&-(e&1),n=Yu(n);return t}var ve=(()=>{let n=new Uint8Array(256);for(let t=0,r=1;t<256;t++,r^=Yu(r))n[t]=r;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let r=n[255-t];r|=r<<8,e[n[t]]=(r^r>>4^r>>5^r>>6^r>>7^99)&255}
return ni(n),e})();var Nv=n=>n<<24|n>>>8,Hv=n=>n<<8|n>>>24,lc=n=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let r=ve[t],s=Sm(r,3)<<24|r<<16|r<<8|Sm(r,2);for(let o=0;o<n;o++)s=Hv(s);e[t]=s}return e},V=lc(0),Y=lc(1),
J=lc(2),X=lc(3);var Pv=(()=>{let n=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=Yu(t))n[e]=t;return n})(),F=new Int32Array(60),ce=new Int32Array(4),ii=new Int32Array(1024),eo=new Uint8Array(Xu),to=new Uint8Array(Xu),
Zn=(n,e)=>n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24,Bt=(n,e,t)=>{n[e]=t,n[e+1]=t>>>8,n[e+2]=t>>>16,n[e+3]=t>>>24},Em=n=>ve[n&255]|ve[n>>>8&255]<<8|ve[n>>>16&255]<<16|ve[n>>>24]<<24;function Am(n,e){St(n,void 0,
"aes key"),Tm(n);let t=n.length,r=t>>>2,s=t+28;for(let o=0,i=0;o<r;o++,i+=4)e[o]=Zn(n,i);for(let o=r;o<s;o++){let i=e[o-1];o%r===0?i=Em(Nv(i))^Pv[o/r-1]:r>6&&(o&7)===4&&(i=Em(i)),e[o]=e[o-r]^i}return s}function no(n,e,t,r,s){let o=s-4;n^=F[0],e^=F[1],t^=F[2],r^=F[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=V[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^F[f],a=V[e&255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>
24]^F[f+1],c=V[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^F[f+2],l=V[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^F[f+3],n=V[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^F[f+4],e=V[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^F[f+5],t=V[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^F[f+6],r=V[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^F[f+7];i=V[n&255]^Y[e>>>8&255]^J[t>>>16&255]^X[r>>>24]^F[o-4],a=V[e&
255]^Y[t>>>8&255]^J[r>>>16&255]^X[n>>>24]^F[o-3],c=V[t&255]^Y[r>>>8&255]^J[n>>>16&255]^X[e>>>24]^F[o-2],l=V[r&255]^Y[n>>>8&255]^J[e>>>16&255]^X[t>>>24]^F[o-1],ce[0]=(ve[i&255]|ve[a>>>8&255]<<8|ve[c>>>
16&255]<<16|ve[l>>>24]<<24)^F[o],ce[1]=(ve[a&255]|ve[c>>>8&255]<<8|ve[l>>>16&255]<<16|ve[i>>>24]<<24)^F[o+1],ce[2]=(ve[c&255]|ve[l>>>8&255]<<8|ve[i>>>16&255]<<16|ve[a>>>24]<<24)^F[o+2],ce[3]=(ve[l&255]|
ve[i>>>8&255]<<8|ve[a>>>16&255]<<16|ve[c>>>24]<<24)^F[o+3]}function Uv(n,e,t,r,s,o,i,a,c,l,f,u,h){let d=F[h],p=F[h+1],m=F[h+2],g=F[h+3],y=F[h+4],w=F[h+5],k=F[h+6],S=F[h+7],M=F[h+8],T=F[h+9],C=F[h+10],j=F[h+11],D=F[h+12],W=F[h+13],L=F[h+14],te=F[h+15],Z=F[h+16],
U=F[h+17],G=F[h+18],A=F[h+19],H=F[h+20],q=F[h+21],$=F[h+22],oe=F[h+23],le=F[h+24],ie=F[h+25],ke=F[h+26],Re=F[h+27],nt=F[h+28],De=F[h+29],Oe=F[h+30],at=F[h+31],rt=F[12],ct=F[13],$n=F[14],hr=F[15],$r=F[16],
Ls=F[17],Is=F[18],_s=F[19],Bs=F[20],Ns=F[21],Hs=F[22],Hf=F[23],Pf=F[24],Qi=F[25],ea=F[26],ta=F[27];for(;f<u;f+=4,o++){let Wr=n^(a?V[o^i]:X[o^i]),Ee=e^V[Wr&255],Ae=t^X[Wr>>>24],Ne=r^J[Wr>>>16&255],He=s^
Y[Wr>>>8&255],Te=0,Ce=0,Le=0,Ie=0;h>12&&(Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^rt,Ce=V[Ae&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^ct,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>
24]^$n,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&255]^X[Ne>>>24]^hr,Ee=V[Te&255]^Y[Ce>>>8&255]^J[Le>>>16&255]^X[Ie>>>24]^$r,Ae=V[Ce&255]^Y[Le>>>8&255]^J[Ie>>>16&255]^X[Te>>>24]^Ls,Ne=V[Le&255]^Y[Ie>>>8&255]^
J[Te>>>16&255]^X[Ce>>>24]^Is,He=V[Ie&255]^Y[Te>>>8&255]^J[Ce>>>16&255]^X[Le>>>24]^_s,h>20&&(Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^Bs,Ce=V[Ae&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^
Ns,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>24]^Hs,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&255]^X[Ne>>>24]^Hf,Ee=V[Te&255]^Y[Ce>>>8&255]^J[Le>>>16&255]^X[Ie>>>24]^Pf,Ae=V[Ce&255]^Y[Le>>>8&255]^J[Ie>>>
16&255]^X[Te>>>24]^Qi,Ne=V[Le&255]^Y[Ie>>>8&255]^J[Te>>>16&255]^X[Ce>>>24]^ea,He=V[Ie&255]^Y[Te>>>8&255]^J[Ce>>>16&255]^X[Le>>>24]^ta)),Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^d,Ce=V[Ae&255]^
Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^p,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>24]^m,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&255]^X[Ne>>>24]^g,Ee=V[Te&255]^Y[Ce>>>8&255]^J[Le>>>16&255]^X[Ie>>>
24]^y,Ae=V[Ce&255]^Y[Le>>>8&255]^J[Ie>>>16&255]^X[Te>>>24]^w,Ne=V[Le&255]^Y[Ie>>>8&255]^J[Te>>>16&255]^X[Ce>>>24]^k,He=V[Ie&255]^Y[Te>>>8&255]^J[Ce>>>16&255]^X[Le>>>24]^S,Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>
16&255]^X[He>>>24]^M,Ce=V[Ae&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^T,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>24]^C,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&255]^X[Ne>>>24]^j,Ee=V[Te&255]^Y[Ce>>>
8&255]^J[Le>>>16&255]^X[Ie>>>24]^D,Ae=V[Ce&255]^Y[Le>>>8&255]^J[Ie>>>16&255]^X[Te>>>24]^W,Ne=V[Le&255]^Y[Ie>>>8&255]^J[Te>>>16&255]^X[Ce>>>24]^L,He=V[Ie&255]^Y[Te>>>8&255]^J[Ce>>>16&255]^X[Le>>>24]^te,
Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^Z,Ce=V[Ae&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^U,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>24]^G,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&
255]^X[Ne>>>24]^A,Ee=V[Te&255]^Y[Ce>>>8&255]^J[Le>>>16&255]^X[Ie>>>24]^H,Ae=V[Ce&255]^Y[Le>>>8&255]^J[Ie>>>16&255]^X[Te>>>24]^q,Ne=V[Le&255]^Y[Ie>>>8&255]^J[Te>>>16&255]^X[Ce>>>24]^$,He=V[Ie&255]^Y[Te>>>
8&255]^J[Ce>>>16&255]^X[Le>>>24]^oe,Te=V[Ee&255]^Y[Ae>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^le,Ce=V[Ae&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Ee>>>24]^ie,Le=V[Ne&255]^Y[He>>>8&255]^J[Ee>>>16&255]^X[Ae>>>24]^
ke,Ie=V[He&255]^Y[Ee>>>8&255]^J[Ae>>>16&255]^X[Ne>>>24]^Re,l[f]=c[f]^(ve[Te&255]|ve[Ce>>>8&255]<<8|ve[Le>>>16&255]<<16|ve[Ie>>>24]<<24)^nt,l[f+1]=c[f+1]^(ve[Ce&255]|ve[Le>>>8&255]<<8|ve[Ie>>>16&255]<<
16|ve[Te>>>24]<<24)^De,l[f+2]=c[f+2]^(ve[Le&255]|ve[Ie>>>8&255]<<8|ve[Te>>>16&255]<<16|ve[Ce>>>24]<<24)^Oe,l[f+3]=c[f+3]^(ve[Ie&255]|ve[Te>>>8&255]<<8|ve[Ce>>>16&255]<<16|ve[Le>>>24]<<24)^at}}function Om(n,e,t,r,s,o,i,a,c,l){
let f=(e?r:xt(i))>>>0;if(l<=8){for(let U=0;U<l;U+=4)if(e?r=f:i=xt(f),no(r,s,o,i,n),c[U]=a[U]^ce[0],c[U+1]=a[U+1]^ce[1],c[U+2]=a[U+2]^ce[2],c[U+3]=a[U+3]^ce[3],f=f+1>>>0,!t&&!e&&f===0){let G=xt(o)+1>>>
0;if(o=xt(G),G===0){let A=xt(s)+1>>>0;s=xt(A),A===0&&(r=xt(xt(r)+1>>>0))}}e?r=f:i=xt(f),ce[0]=r,ce[1]=s,ce[2]=o,ce[3]=i;return}let u=F[0],h=F[1],d=F[2],p=F[3],m=F[4],g=F[5],y=F[6],w=F[7],k=F[8],S=F[9],
M=F[10],T=F[11],C=n-32,j=e?u&255:p>>>24,D,W,L,te;if(e){let U=s^h,G=o^d,A=i^p;D=Y[U>>>8&255]^J[G>>>16&255]^X[A>>>24]^m,W=V[U&255]^Y[G>>>8&255]^J[A>>>16&255]^g,L=V[G&255]^Y[A>>>8&255]^X[U>>>24]^y,te=V[A&
255]^J[U>>>16&255]^X[G>>>24]^w}else{let U=r^u,G=s^h,A=o^d;D=V[U&255]^Y[G>>>8&255]^J[A>>>16&255]^m,W=V[G&255]^Y[A>>>8&255]^X[U>>>24]^g,L=V[A&255]^J[U>>>16&255]^X[G>>>24]^y,te=Y[U>>>8&255]^J[G>>>16&255]^
X[A>>>24]^w}let Z=0;for(;Z<l;){let U=f&255,G=256-U<<2,A=Z+G<l?Z+G:l,H,q,$;if(e){let De=f^u;H=W^X[De>>>24],q=L^J[De>>>16&255],$=te^Y[De>>>8&255]}else{let De=xt(f)^p;H=W^J[De>>>16&255],q=L^Y[De>>>8&255],
$=te^V[De&255]}let oe=Y[H>>>8&255]^J[q>>>16&255]^X[$>>>24]^k,le=V[H&255]^Y[q>>>8&255]^J[$>>>16&255]^S,ie=V[q&255]^Y[$>>>8&255]^X[H>>>24]^M,ke=V[$&255]^J[H>>>16&255]^X[q>>>24]^T;Uv(D,oe,le,ie,ke,U,j,e,
a,c,Z,A,C);let Re=A-Z>>>2,nt=f+Re>>>0;if(!t&&!e&&nt<f){let De=xt(o)+1>>>0;if(o=xt(De),De===0){let ct=xt(s)+1>>>0;s=xt(ct),ct===0&&(r=xt(xt(r)+1>>>0))}let Oe=r^u,at=s^h,rt=o^d;D=V[Oe&255]^Y[at>>>8&255]^
J[rt>>>16&255]^m,W=V[at&255]^Y[rt>>>8&255]^X[Oe>>>24]^g,L=V[rt&255]^J[Oe>>>16&255]^X[at>>>24]^y,te=Y[Oe>>>8&255]^J[at>>>16&255]^X[rt>>>24]^w}f=nt,Z=A}e?r=f:i=xt(f),ce[0]=r,ce[1]=s,ce[2]=o,ce[3]=i}var Mm=1073741824;
function Rm(n,e,t,r,s,o,i,a,c){let l=a.length,f=l-l%Xu;if(f>0)if(In&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>Mm?Mm:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),m=new Int32Array(
c.buffer,c.byteOffset+u,d);Om(n,e,t,r,s,o,i,p,m,d),r=ce[0],s=ce[1],o=ce[2],i=ce[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<d;p++,m+=4)ii[p]=Zn(a,m);Om(n,e,t,
r,s,o,i,ii,ii,d),r=ce[0],s=ce[1],o=ce[2],i=ce[3];for(let p=0,m=u;p<d;p++,m+=4)Bt(c,m,ii[p]);u+=h}}finally{ii.fill(0)}if(f<l){no(r,s,o,i,n);try{Bt(eo,0,ce[0]),Bt(eo,4,ce[1]),Bt(eo,8,ce[2]),Bt(eo,12,ce[3]);
for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^eo[h]}finally{eo.fill(0)}}ce[0]=r,ce[1]=s,ce[2]=o,ce[3]=i}function Dv(n,e,t,r){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;r?Vu(n,c,l,i,a):Vu(n,i,a,c,l)}var cc=(n,e,t)=>r=>{if(!Number.isSafeInteger(r)||e>r||r>t){let s="["+e+".."+t+"]";throw new Error(""+n+": expected value in range "+s+", got "+r)}},Cm=ic({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,r,...s){si(s,!0);let o=16,i=cc("AAD",0,2**36),a=cc("plaintext",0,2**36),c=cc("nonce",12,12),l=cc("ciphertext",16,2**36+16);St(e,void 0,"aes key"),Tm(e),c(t.length),r!==void 0&&
i(r.length);let f=Zn(t,0),u=Zn(t,4),h=Zn(t,8);function d(){let m=Am(e,F),g=new Uint8Array(e.length);try{no(0,f,u,h,m);let y=ce[0],w=ce[1];no(1,f,u,h,m);let k=ce[0],S=ce[1],M=-(y&1),T=y>>>1|w<<31,C=w>>>
1|k<<31,j=k>>>1|S<<31,D=S>>>1^3774873600&M;for(let W=0,L=2;W<g.length;W+=8,L++)no(L,f,u,h,m),Bt(g,W,ce[0]),Bt(g,W+4,ce[1]);return Am(g,F),{tw:m,h0:D,h1:j,h2:C,h3:T}}finally{g.fill(0)}}function p(m,g,y,w,k,S){
let M=r?r.length:0,T=bm(g,y,w,k,S.length+M);try{r&&M&&zu(T,r,!0),S.length&&zu(T,S,!0),Dv(T,M,S.length,!0);let C=vm();no(C[3]^f,C[2]^u,C[1]^h,C[0]&2147483647,m)}finally{km(T)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:y,h0:w,h1:k,h2:S,h3:M}=d(),T=new Uint8Array(g+o);p(y,w,k,S,M,m);let C=ce[0],j=ce[1],D=ce[2],W=ce[3];return Bt(T,g,C),Bt(T,g+4,j),Bt(T,g+8,D),Bt(T,g+12,W),Rm(y,!0,!0,C,j,D,W|2147483648,
m,T.subarray(0,g)),T}finally{F.fill(0),ce.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),y=m.subarray(-o);try{let{tw:w,h0:k,h1:S,h2:M,h3:T}=d(),C=new Uint8Array(g.length);if(Rm(w,!0,!0,Zn(y,0),
Zn(y,4),Zn(y,8),Zn(y,12)|2147483648,g,C),p(w,k,S,M,T,C),Bt(to,0,ce[0]),Bt(to,4,ce[1]),Bt(to,8,ce[2]),Bt(to,12,ce[3]),!oc(y,to))throw ni(C),new Error("invalid polyval tag");return C}finally{F.fill(0),ce.
fill(0),to.fill(0)}}}});var Ju=200,Fv=2048,fc=20,ai=O({stream:dr(8),next:_,time:I});function Qn(...n){let e=n.flat().sort((r,s)=>Number(r.next-s.next)||r.time-s.time);return[...new Map(e.map(r=>[r.stream,r])).values()].sort(
(r,s)=>s.time-r.time||(r.stream<s.stream?-1:1)).slice(0,Fv)}function os(n){return n.slice(0,16)}function Zu(n,e){let t=Qn(e,n).slice(0,Ju);return t.every(r=>n.includes(r))?null:t}function Lm(n){let e=new Uint8Array(
Ju*fc);for(let[t,r]of n.entries())e.set(re(ai,r),t*fc);return e}function Im(n){return Array.from({length:Ju},(t,r)=>Be(ai,n.subarray(r*fc,(r+1)*fc))).filter(({next:t})=>t>0n)}function _m(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}var uc=n=>n?`"${n}" `:"";function ro(n,e=""){if(typeof n!="number")throw new TypeError(uc(e)+"expected number, got "+typeof n);if(!Number.isSafeInteger(n)||n<0)throw new RangeError(uc(e)+"expected integer >= 0, got "+n);return n}function Bm(n,e=""){if(typeof n!="boolean")throw new TypeError(uc(e)+"expected boolean, got type="+typeof n);return n}function ci(n,e,t=""){if(_m(n)&&(e===void 0||n.length===e))return n;e!==void 0&&ro(
e,"length");let r=_m(n),s=e!==void 0?` of length ${e}`:"",o=r?`length=${n.length}`:`type=${typeof n}`,i=uc(t)+"expected Uint8Array"+s+", got "+o;throw r?new RangeError(i):new TypeError(i)}function Qu(n,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(n.destroyed)throw new Error("hash was destroyed");if(e&&n.finished)throw new Error(
"digest() was already called")}function Nm(n,e){ci(n,void 0,"output");let t=e.outputLen;if(!(n.length>=t))throw new RangeError('"output" expected length >= '+t)}function eh(n){return new DataView(n.buffer,n.byteOffset,n.byteLength)}function Hm(n,e,t,r=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>r&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?n(f,u):t(f,f.length),
n))}function qv(n,e,t){let r=e(void 0);return n.outputLen=r.outputLen,n.blockLen=r.blockLen,n.canXOF=r.canXOF,n.create=s=>e(s),t&&Object.assign(n,t),Object.freeze(n)}function Pm(n,e){return qv((r,s)=>{
let o=n(s);try{return o.update(r).digest()}catch(i){throw o.destroy(),i}},n,e)}var Um=n=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,n])});var jv=n=>n/2**32|0,Kv=n=>n>>>0;function Dm(n,e,t,r){let s=jv(t),o=Kv(t);n.setUint32(e,r?o:s,r),n.setUint32(e+4,r?s:o,r)}var hc=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,r,s){ro(e,"blockLen"),ro(t,"outputLen"),ro(r,"padOffset"),Bm(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=r,this.isLE=s,this.buffer=new Uint8Array(e),this.view=eh(this.buffer)}update(e){Qu(this),ci(e);let{view:t,buffer:r,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){r.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),r.fill(0),a+=s,i=!0;continue}let l=eh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}r.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Qu(this),Nm(e,this),this.finished=!0;let{buffer:t,view:r,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(r,0),t.fill(0)),Dm(r,s-8,this.length*8,o),this.process(
r,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let r=e.slice(0,t);return this.destroy(),r}_cloneIntoMeta(e){let{buffer:t,length:r,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=r,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function th(n,e,t){let r=0;for(let s=2,o=0;o<n.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;n[o++]=a,r=(r<<5)-r+a|0}}if(r!==t)throw new Error("invalid SHA2 constants");return n}var nh=th(new Uint32Array(8),Math.sqrt,-1516613119);var Fm=th(new Int32Array(64),Math.cbrt,-366505483),dc=new Int32Array(new ArrayBuffer(64)),rh=!1;function $v(n,e,t){n[e]=t>>>24,n[e+1]=t>>>16,n[e+2]=t>>>8,n[e+3]=t}var Wv=new Int32Array(8);function qm(n,e){
let t=n[0],r=n[1],s=n[2],o=n[3],i=n[4],a=n[5],c=n[6],l=n[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let y=e[d+1&15],w=e[d+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[d+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[d]=p}f=((l+Fm[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}f=((l+Fm[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&r^s&(t^r))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=r,r=t,t=f+u|0}n[0]=
t+n[0]|0,n[1]=r+n[1]|0,n[2]=s+n[2]|0,n[3]=o+n[3]|0,n[4]=i+n[4]|0,n[5]=a+n[5]|0,n[6]=c+n[6]|0,n[7]=l+n[7]|0}function Gv(n,e,t,r,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=n[d]<<24|n[d+1]<<16|n[d+2]<<8|n[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=n[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),qm(o,s),h)break}let i=new Uint8Array(r);for(let a=0;a<r;a+=4)$v(i,a,o[a>>>2]);return i}function zv(n,e,t,r){let s=!rh,o=s?dc:new Int32Array(16),i=s?Wv:new Int32Array(8);s&&(rh=!0);try{return Gv(
n,e,t,r,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(rh=!1)}}function Vv(n,e){let t=n.outputLen;return Hm(n,119,(r,s)=>zv(r,s,e,t))}var sh=class extends hc{S;constructor(e,t){
super(64,e,8,!1);let r=new Int32Array(8);r.set(t),this.S=r}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let r=0;r<16;r++,t+=
4)dc[r]=e.getInt32(t,!1);qm(this.S,dc)}roundClean(){for(let e=0;e<16;e++)dc[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},oh=class extends sh{constructor(){super(
32,nh)}};var jm=Vv(Pm(()=>new oh,Um(1)),nh);var Xv=n=>n[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Km(n){for(let e=0;e<n.length;e++){let t=n.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=n.length)return!1;let r=n.charCodeAt(++e);if(r<56320||
r>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function Yv(n){if(typeof n!="string")throw new TypeError("invalid mnemonic type: "+typeof n);if(!Km(n))throw new TypeError("expected well-\
formed Unicode string");return n.normalize("NFKD")}function Jv(n){let e=Yv(n),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function $m(n){
if(ci(n),![16,20,24,28,32].includes(n.length))throw new RangeError("invalid entropy length")}var Wm=n=>{let e=8-n.length/4;return jm(n)[0]>>e<<e};function Gm(n){if(!Array.isArray(n)||n.length!==2048||typeof n[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");n.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Km(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function Zv(n,e){Gm(e);let t=new Uint8Array(
n.length+1);t.set(n),t[n.length]=Wm(n);let r=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,r.push(e[s>>>o&2047]),s&=(1<<o)-1);return r}function Qv(n,e){Gm(e);let t=n.length/3*4,r=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of n){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,r[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(r[i]=s<<8-o);let a=r.subarray(0,t);if(r[t]!==
Wm(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function ih(n,e){let{words:t}=Jv(n),r=Qv(t,e);return $m(r),r}function zm(n,e){return $m(n),Zv(n,e).join(Xv(e)?"\u3000":" ")}function Vm(n,e){
try{ih(n,e)}catch{return!1}return!0}var li=Object.freeze(`abandon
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
`));var fi=12,ek=4,tk=/\u00ad|\u200c|\u200d|\u2060/g;function pc(n){return(n.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function Xm(n){return li.find(e=>e===n||n.length>=ek&&e.startsWith(n))}function nk(n){
return n.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>pc(t).length>0&&pc(t).every(Xm)).join(`
`)}var so=class extends Error{name="PhraseError"},_n=class n{#e;constructor(e){this.#e=et(e)}static random(e){return new n(Us(16).map((t,r)=>r<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(tk,""),r=pc(t).length,s=r>fi?nk(t):t,o=pc(s);if(o.length!==fi)throw new so(`a recovery phrase has ${fi} words, and this has ${r}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===fi&&a.length===fi?a:o).map((l,f)=>{let u=Xm(l);if(!u)throw new so(`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!Vm(
c.join(" "),li))throw new so("a word of the recovery phrase is wrong, or two have changed places");return new n(ih(c.join(" "),li))}words(){return zm(ze(this.#e),li)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new Ct(b.recoverySeed(this.#e))}signing(e){return new Ct(b.signingSeed([this.#e,e]))}};var Ym=O({first:v,signing:v,certificate:P(Xt),escrow:P(ua)}),rk={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and \
no group to take a new key; name your home, or open a group"},We=class extends Error{failure;name="KeyError";constructor(e){super(rk[e]),this.failure=e}};function mc(n){return Cm(ze(b.sealingKey(n.exportSeed())),
new Uint8Array(12))}function Jm(n,e,t){return{number:e,bytes:mc(t).encrypt(re(Qf,n))}}function Zm({bytes:n},e){try{return[Be(Qf,mc(e).decrypt(n))]}catch{return[]}}var $t=class n{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new Ct(e.first),this.#t=e.signing===e.first?this.first:new Ct(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return n.restore(
_n.random(!1),null)}static import(e){let t=e.trim(),r=t.length===64;return new n(r?{first:t,signing:t,certificate:null,escrow:null}:Be(Ym,ze(t)),null)}static restore(e,t){let r=e.recovery(),s=t?.notes.
flatMap(a=>Zm(a,r)).find(a=>a.kind==="First"),o=e.isAdded?s&&new Ct(s.value):e.signing(0);if(!o)throw new We(t?"NoAccount":"NeedsHome");let i=n.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new We("NoAccount");return i}static of(e,t,r){let[s,o,i]=[e.public,t.recovery(),r===0?e:t.signing(r)],a={recovery:o.public,appointment:e.sign(b.appointment([s,o.public])),
number:r,key:i.public,signature:o.sign(b.certificate({user:s,number:r,key:i.public}))},c=t.isAdded?Jm({kind:"First",value:e.exportSeed()},null,o):null;return new n({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return et(re(Ym,this.#e))}withRecovery(){if(this.certificate)throw new We("OtherRecovery");return n.of(this.first,_n.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new We("OtherPhrase");return new n(this.#e,e)}replacement(e){if(!this.phrase)throw new We("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new We(
"Exhausted");return n.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let r=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return r?{kind:"\
Appointing",value:r}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:r}=this.#e;if(!t)return null;let s=e.map(o=>Jm(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:r?[r,...s]:s,groups:[],markers:null,gap:null,residence:null}}sealMarkers(e){return mc(this.#t).encrypt(Lm(e))}openMarkers(e){try{return Im(mc(this.#t).decrypt(
e))}catch{return[]}}open(e){return e.notes.flatMap(t=>{let r=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return r?Zm(t,r):[]})}};var ch=n=>Object.freeze(n());function sk(n){return n instanceof Uint8Array||ArrayBuffer.isView(n)&&n.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in n&&n.BYTES_PER_ELEMENT===1}function e0(n){if(!sk(
n))throw new TypeError("Uint8Array expected")}function gc(n,e){if(typeof e!="string")throw new TypeError(`${n}: string expected`);return!0}function t0(n,e="number"){if(typeof n!="number")throw new TypeError(`${e}: expected number, got ${typeof n}`);
if(!Number.isSafeInteger(n))throw new RangeError(`${e}: expected safe integer, got ${n}`)}function ok(...n){let e=o=>o,t=(o,i)=>a=>o(i(a)),r=n.map(o=>o.encode).reduceRight(t,e),s=n.map(o=>o.decode).reduce(t,e);return{encode:r,decode:s}}function n0(...n){return ok(...n)}var ik=(()=>{let n=[];for(let e=0;e<40;e++)n.push(2**e);return n})();var Qm=(()=>{try{let n=new TextDecoder;return n.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?n:void 0}catch{return}})(),ah=8192;function ak(n){let e=n.length;if(Qm!==void 0&&e>=12)return Qm.decode(
n);if(e<=ah)return String.fromCharCode.apply(null,n);let t="";for(let r=0;r<e;r+=ah)t+=String.fromCharCode.apply(null,n.subarray(r,r+ah));return t}function r0(n){if(t0(n),n<=0||n>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=ik[n]-1;return{encode:t=>{e0(t);let r=t.length,s=new Uint8Array(Math.ceil(r*8/n)),o=0,i=0,a=0;for(let c=0;c<r;)for(c+2<r?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=n,s[a++]=o>>i&e,!(i<n););return i>0&&(s[a]=o<<n-i&e),s},decode:t=>{let r=t.length,s=new Uint8Array(Math.floor(r*n/8)),o=0,i=0,a=0;for(let c=0;c<r;c++)for(o=(o<<
n|t[c])&65535,i+=n;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=n)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function s0(n,e){let t=n.length;if(t>128)
throw new Error("alphabet: max 128 letters");let r=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=n.charCodeAt(o);if(n.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");r[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=r[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return ak(i)},decode:o=>{gc("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${n}`);
a[c]=f}return a}}}function ck(n,e="="){return t0(n),gc("padding",e),{encode(t){for(;t.length*n%8;)t+=e;return t},decode(t){gc("decode",t);let r=t.length;if(r*n%8)throw new Error("padding: invalid leng\
th");for(;r>0&&t[r-1]===e;r--)if((r-1)*n%8===0)throw new Error("padding: excess padding");return t.slice(0,r)}}}var lk=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",fk=/[\t\n\f\r ]/,uk=(n,e)=>{gc("base64",n);let t=e?"base64url":"base64";if(n.length>0&&fk.test(n))throw new Error(
"invalid base64");return Uint8Array.fromBase64(n,{alphabet:t,lastChunkHandling:"strict"})},hk=ch(()=>n0(r0(6),s0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),ck(6)));var o0=ch(()=>lk?{encode(n){return e0(n),n.toBase64()},decode(n){return uk(n,!1)}}:hk);var oo=ch(()=>n0(r0(6),s0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var dk=O({group:v,tenure:I,hints:R(Ve),invites:R(ue(v,v))}),i0=ue(mt,dk),pk=[1,2,3],wc="guildhall:",a0=4,mk={Scheme:`this is not an invite: an invite starts with "${wc}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},er=class extends Error{failure;name="LinkError";constructor(e){
super(mk[e]),this.failure=e}};function c0(n){return oo.encode(Vt(n,ze(b.link(n)).subarray(0,a0)))}function yc(n){let{last:e,web:t=null}=n,r=e?[re(v,e),...t===null?[]:[re(me,t)]]:[];return wc+c0(Vt(re(
i0,[1+r.length,n]),...r))}function Or(n){if(!tt(n,E.pasteBytes))throw new er("TooLarge");let e=n.split(new RegExp(wc,"i"));if(e.length<2)throw new er("Scheme");for(let t of e.slice(1).reverse()){let r=gk(
t);if(r)return r}throw new er("Damaged")}function gk(n){let e=n.replace(/[^\w-]/g,""),r=oo.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=r.subarray(0,-a0);if(s.length>
0&&!pk.includes(s[0]??0)&&c0(s)===e)throw new er("Version");let o=wk(r);if(!o||!(wc+e).startsWith(yc(o)))return null;if(o.hints.length>E.hints||!o.hints.every(Qt)||o.invites.length>E.entries)throw new er(
"TooLarge");if(!tt(o.web??"",E.addressBytes))throw new er("TooLarge");return o}function wk(n){try{let e=new an(n),[t,r]=i0.read(e);return{...r,last:t===1?null:v.read(e),web:t<3?null:me.read(e)}}catch{
return null}}function yk(n){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(n)??[];return!e||n.length>E.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Qt({addresses:n}){
return n.length>=1&&n.length<=E.addresses&&n.every(yk)}var xk=7168;function io(n){return n.kind==="Loss"&&n.value.order===null}function is(n){return n.kind==="Loss"&&n.value.order?.value.overrules||null}function tr(n){return n.kind==="Loss"&&n.value.order?.
value.settles||null}function ui({group:n,lastStrong:e},t){return{version:mr,group:n,after:e,server:t,overrules:null,settles:null}}function lh(n,e){let t=n?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return n?.overrules??{owner:n?.settles?.owner??e.owner,owner_key:t}}function l0(n,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return bk(n,e);if(e.kind==="Loss")return kk(n,e);if(e.kind===
"Amendment")return Sk(n,e);let[{change:t,witness:r},{provisions:s,current:o}]=[e,n],{owner:i}=t.value,a=()=>Lt(s.owner_key,b.ownerChange,t)&&Dt(o.key,b.witness(t),r);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function bk({provisions:n,tenures:e,current:t},{succession:r,release:s}){let{order:o,key:i}=r.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let l=()=>Lt(
n.owner_key,b.order,o)&&Lt(a,b.succession,r)&&Dt(t.key,b.release(r),s),f=n.standby===a?null:n.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,provisions:{...n,
standby:f}}}function vk({records:n},e){let t=null;for(let r of n){if(r.kind==="Loss"&&t===e)return!0;let s=r.kind==="Amendment"?r.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===
e}function kk(n,e){let{group:t,last:r,provisions:s,tenures:o,current:i}=n,{tenure:a,server:c,key:l,number:f,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:m},{overrules:g,settles:y}]=[lh(
h?.value,n),{...h?.value}],w=f>i.loss&&f<=n.records.length+xk;if(x(a===o.length&&w&&!(g&&y),"Chain.Link"),h){let C=b.lossOrder(ui(n,c)),j=d!==null||vk(n,c)||o.some(D=>D.server===c);x(j&&b.lossOrder({...h.
value,overrules:null,settles:null})===C,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:mr,group:t,previous:r,tenure:a,server:c},S=()=>Lt(c,b.loss,e)&&
(!h||Lt(m,b.lossOrder,h))&&(d===null||Dt(i.key,b.entrustment(k),d)),M={server:c,key:l,loss:f,copied:u},T=s.has_standing_order&&(g?.has_standing_order??y?.keeps_standing_order??!0);return{named:e.value,
holds:S,begins:M,owner:p,provisions:{owner_key:m,has_standing_order:T,standby:null}}}function Sk({provisions:n,current:e},{amendment:t,consent:r,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(r===null),"Chain.Link");let a=()=>Lt(n.owner_key,b.amendment,t)&&Dt(e.key,b.amendmentWitness([t,r]),s)&&(i===null||r===null||Dt(i,b.consent(t),r)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...n,[c]:o.value}}}function nr(n){return n.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.value.order?b.lossOrder(e.value.order.value):[])}function xc(n){if(n.kind==="Genesis")return[n.charter.value.owner];if(n.kind==="Owner")return[n.change.value.owner];
let e=n.kind==="Amendment"?n.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:is(n)?.owner_key;return t?[t]:tr(n)?.owner_keys??[]}function f0(n){return n.records.flatMap(xc).filter((e,t,r)=>e!==
r[t-1])}function bc(n,e){let[t,r]=[f0(n),f0(e)];return r.every((s,o)=>s===t[o])?t.slice(r.length):null}function rr(n,e){let t=n.partsFrom(e),r=t!==null&&[n,e].some(o=>o.records[t]?.kind==="Loss"),s=nr(
e.records).at(-1);return n.provisions.owner_key===e.provisions.owner_key||r&&bc(n,e)!==null||nr(n.records).some(o=>o===s)}function fh(n,e){let[t,r]=[n.contest(e),n.partsFrom(e)];if(t!=="Undecided"||r===
null)return t==="Longer"||t==="Wins";let s=u0(e,r)>u0(n,r);return n.provisions.owner_key===e.provisions.owner_key?s:rr(e,n)||s&&!rr(n,e)&&!d0(n,r)}function h0(n,e){return n.contest(e)==="Undecided"&&(fh(
n,e)||rr(n,e))}function d0(n,e){let t;return n.records.some((r,s)=>(t=xc(r).at(-1)??t,s>=e&&tr(r)!==null&&t===n.provisions.owner_key))}function u0(n,e){let t=n.records.slice(e).filter(c=>!io(c)),r=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):nr([c])),o=n.tenures.findLastIndex(({record:c})=>n.hashes.indexOf(c)<e),i=new Set(n.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(d0(n,e)),r,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var p0=4;function m0(n,e){let t=e.flatMap(o=>{let i=n.partsFrom(o),a=rr(o,n)&&!rr(n,o)&&bc(o,n)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[r]=t.sort((o,i)=>i.keys.length-o.keys.length),s=r?.keys.
length?r.rival:n;return{left:Ek(n,t),carried:Ak(n,t,s),owner:s.owner,owner_keys:r?.keys??[],keeps_standing_order:t.every(({rival:o})=>!rr(s,o)||o.provisions.has_standing_order)}}function Ek(n,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...nr(i).reverse(),...hh(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
b0(n)/p0))}function Ak(n,e,t){let r=Math.floor(vc(n)/p0);return e.flatMap(({rival:s,fork:o})=>{let i=re(R(gt),s.records.slice(o)).length<=r/e.length,a=s.records.findLastIndex(l=>i||xc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=re(R(gt),s.records.slice(o,a+1));return c.length>r&&s.last!==t.last?[]:(r-=c.length,{shared:o,records:c})})}function g0(n,{left:e,carried:t,
owner:r,owner_keys:s},o){if(e.length>b0(n)||v0(t)>vc(n))return!1;let[i,a]=[t.map(o),s.at(-1)??n.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return r===n.
owner;let[c]=i;return c?.owner===r&&rr(c,n)&&`${bc(c,n)}`==`${s}`}function w0(n,e,t){let r=nr(e.records).at(-1);return!!r&&n.left.includes(r)&&(y0(n,r)||rr(t(),e))}function y0({carried:n},e){let t=n.flatMap(
hi);return nr(t).includes(e)||hh(t).some(r=>y0(r,e))}function hi(n){return Be(R(gt),n.records)}function uh(n,e){let t=r=>x0([r]).some(s=>hi(s).some(o=>b.record(o)===e||t(o)));return n!==null&&(n.has(e)||
n.records.some(t))}function x0(n){return n.flatMap(e=>is(e)??tr(e)?.carried??[])}function vc({records:n}){return E.overruledBytes-v0(x0(n))}function b0({records:n}){return E.leftOrders-hh(n).reduce((e,t)=>e+
t.left.length,0)}function v0(n){return n.reduce((e,t)=>e+t.records.length,0)}function hh(n){return n.flatMap(e=>tr(e)??[])}function k0(n){return n}var dh=2,Bn=class n{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,r,s,o,i,a){this.group=e,this.records=t,this.owner=r,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=E.records,"Chain.TooLong");let[r,...s]=t;x(r?.kind==="Genesis"&&b.record(r)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=r,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===dh,standby:null};x(c===mr||u.has_standing_order,"Chain.Version");let h={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new n(e,[r],l,u,[h],h,
[e]).extend(s,[()=>Lt(l,b.charter,o)&&Dt(f,b.founding([o,i]),a)])}static merge(e,t,{skipped:r,records:s}){return x(r<=(t?.records.length??0),"Chain.Link"),t?(x(r+s.length<=E.records,"Chain.TooLong"),x(
t.fork({skipped:r,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-r),[])):n.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return n.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof _e)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let r=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],r[0]],i=this.upTo(t),a=i.followedBy(r);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=re(yr,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[r,s]=[this,e].map(i=>i.records.slice(t).every(io));if(!r&&e.overrules(this,t))return"Wins";if(!r)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((r,s)=>r!==(e.hashes[s]??r));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
io).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:r}=e,s=(o,i)=>{let a=i>=t&&tr(o);return a&&w0(a,e,()=>this.upTo(i+1))};return S0(this.records.slice(t)).some(o=>b.record(o)===r)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=vc(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every(io)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,r]=[e.shared,hi(e)];return t>0&&this.fork({skipped:t,records:r})===t?this.upTo(t).followedBy(
r):null}catch(t){if(t instanceof _e)return null;throw t}}fork({skipped:e,records:t}){let r=this.hashes.slice(e,e+t.length),s=t.slice(0,r.length).findIndex((o,i)=>b.record(o)!==r[i]);return s<0?null:e+
s}upTo(e){let t=n.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((r,s)=>r.link(s,[]),t)}extend(e,t){let r=e.reduce((s,o)=>{let i=is(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=tr(o);return x(!a||g0(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),r}link(e,t){let{named:r,holds:s,begins:o,owner:i=this.owner,
provisions:a}=l0(this,e);x(r.group===this.group&&r.previous===this.last,"Chain.Link"),x(r.version===mr,"Chain.Version"),t.push(s);let c=b.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,f=o?[...this.tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new n(this.group,u,i,a,f,l,h)}};function S0(n){return n.flatMap(t=>is(t)??[]).map(hi).flatMap(t=>[
...t,...S0(t)])}function kc(n){let{hint:e,name:t,web:r}=n.value;return Qt(e)&&tt(t,E.labelBytes)&&tt(r??"",E.addressBytes)&&Lt(e.server,b.card,n)?n:null}var E0="/v1/client",Sc=class extends Error{};function Ok(n){let{value:e,additions:t}=$d(pp,n),r=t.get(Ca);try{return r?{...e,staples:Be(vp,r)}:e}catch{return e}}async function*A0(n,e){let t=[],r=0,s=null;
for await(let o of n){if(e?.(o.length),t.push(o),r+=o.length,r<(s??4))continue;let i=new an(Mk(t,r));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=E.frameBytes,"Malformed")):(yield Ok(i.take(s)),s=
null);r=i.left,t=[i.take(r)]}if(s!==null||r>0)throw new Error("the response ended inside a frame")}function Mk(n,e){let t=new Uint8Array(e),r=0;for(let s of n)t.set(s,r),r+=s.length;return t}var di={request:500,tail:2e3},as=[3e4,6e4],ph=[6e4,12e4],Mr=5e3,Ac=[1500,2e3],Oc=5e3;function Nn(n){return 2e3<<Math.min(n,3)}function mh(n,e=Mr){return Math.min(20*2**Math.max(n-1,0),e)}function gh(n,e){
return Math.floor(n*e/65536)}var Ec=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,r){this.now=e,this.random=t,this.group=r}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+gh(t-e,this.random)}afterBackoff(e,t){let r=mh(e,t),s=Math.max(r-Mr*4/5,0);return this.after([s,r-s])}};var wh=2**31-1;function Nt(n,e){return Hn(new Promise(()=>{}),n,e).then(()=>{})}function Hn(n,e,t){return new Promise((r,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(r),Math.min(Math.max(e,0),wh),null);t.addEventListener("abort",i),n.then(o(r),o(s)),t.aborted&&i()})}async function ft(n,e,t){t.throwIfAborted();let r=new AbortController;try{
return await Hn(Promise.race(n(r.signal)),e,t)}finally{r.abort()}}function z(){return new AbortController().signal}function cs(n,e){return mh(n,e)*Math.random()}function Mc(n,e){return Nt(cs(n,3e4),e).
catch(()=>{})}async function Rc(n,e,t){for(let r=-1/0;n()>r;){r=n();for(let s of[r-performance.now(),e(),0])n()<=r&&await Nt(s,t)}}var yh={first:350,margin:100,page:1e4},ls=E.statusPeriodMs*1.5,Tc=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?yh.page-ls:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,yh.margin):yh.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:r,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(r*7+t)/8,variation:(s*3+Math.
abs(r-t))/4}}},Cc=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,r,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=r.address,this.byteBefore=e.
lastBytes.get(r.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...r,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:r,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+E.firstStatusMs)},[l,f]=[0,!1];try{let u=A0(e.call({...t,connected:c}),d=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||r?.(d)}),h=async(d,p,m)=>{let g=performance.now()+d+ls-E.statusPeriodMs,y=()=>Math.max(g,this.heardAt+ls),w=async S=>{for(let M=-1;M!==l;await m(S))
await ft(T=>[Rc(y,()=>o.timeoutMs(),T),p(T)],1/0,S),M=l},k=await ft(S=>[u.next(),w(S)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw Qs(d.value);if(f=!s?.(d,i)&&d.kind!=="Status",f)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new Ze(i,u,l>0)}}};var O0={bytesPerSecond:16e3,mostSeconds:4},Rk=256,ao=class extends Error{},Lc=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let r=t.filter(a=>a.server===
e),s=[...new Set(r.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=Rk&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new pi(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},pi=class n{transport;server;addresses;isCrowded;path=new Tc;order=[];preferred=0;constructor(e,t,r,s=!1){this.transport=e,this.server=t,this.addresses=r,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...r];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new n(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let r=t.wanted?[re(ue(mt,st),[Ca,re(bp,t.wanted)])]:[],s=Vt(Uint8Array.of(Ho),re(yp,e),...r),o=new Set,i=async a=>{for(let c=performance.now()+M0(s);;c=performance.now())await this.untilSilent(o,()=>c+
ls,t,a),t.silent?.()};try{return await ft(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,r,s){let[{path:o,
server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[this,r],f=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(w=>!f.has(w)&&![...t].some(
({address:k})=>k===w)),m;if(p!==void 0){let w=((o.rtt?E.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!l||a==="history"?ls:w-o.timeoutMs(),S=performance.now()+M0(e)+k,M=new Cc(
o,this.transport,{server:i,address:p,lane:a,body:e},r,S);t.add(M),m=M}else if(t.size>0)f.clear(),m={dueAt:performance.now()+cs(++h,2*E.statusPeriodMs),isLate:!1};else throw new ne([...f.values()]);let g=w=>this.
untilSilent(t,()=>m.dueAt,r,w),y=await ft(w=>[...[...t].map(k=>k.outcome.then(()=>k)),g(w)],1/0,s);if(y){let w=await y.outcome;if(t.delete(y),!(w instanceof Ze))return this.win(w,t);if(this.avoid(y.address),
f.set(y.address,w),c&&w.wasHeard||w.cause instanceof Sc)throw new ne([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:r},s){let o=({address:a,heardAt:c})=>Math.
max(c+ls,this.transport.inLineUntil?.(this.server,a)??0);return Rc(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(r),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:r,
address:s,isLate:o,heardAt:i}of t){r.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new ao);this.disconnect([s])}return e}};function M0({length:n}){return Math.min(Math.floor(n/
O0.bytesPerSecond),O0.mostSeconds)*1e3}function Ic(n){if(n.kind==="Problem")throw Qs(n.value);return n}async function en(n,e,t,r){let s="Silent",o=()=>{s="Waiting"};try{return await ft(a=>[n({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new Ze(`${r?.addresses}`,"no answer")]}}catch(i){let a=i instanceof ne?i.errors:[new Ze(`${r?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>Qe(l,"Busy")||Qe(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var mi=O({commits:_,messages:_});function co(n){return{...n,isLeft:!0}}function Sn(n){return{commits:n,messages:n}}function T0(n,e,t,r,s){let o=i=>s.reduce((a,{position:c})=>fe(c)===fe(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:r,messages:vt(r,n.messages)};case"Messages":return{commits:n.commits<n.messages?n.commits:o(t),messages:r};case"Heads":{let i=o(n.commits);return{commits:i,messages:vt(i,o(n.messages))}}}}
function C0(n,e){return e&&n!=="Full"?"Messages":"Full"}function L0(n,e,t,r){return r?t<e.messages&&!(n.commits<=t&&t<n.messages):t<e.commits}function xh({commits:n,messages:e},t){return{commits:Xe(n,
t),messages:Xe(e,t)}}function bh({commits:n,messages:e},t){return{commits:vt(n,t),messages:vt(e,t)}}function fs(n,e,t=e){return n&&{...n,...xh({...n,commits:Xe(n.commits,t)},e)}}function I0(n,e){return n&&
{...n,commits:e.renumbered(n.commits),messages:e.renumbered(n.messages)}}function vh(n,e,t){return R0(e,n)?t:R0(t,n)||Tk(e,n)?e:Ck(e,t)}function R0(n,e){return n?.commits===e?.commits&&n?.messages===e?.
messages&&n?.isLeft===e?.isLeft}function Tk(n,e){return!n||!e?e!==void 0&&!e.isLeft:n.commits<e.commits||n.messages<e.messages}function Ck(n,e){if(!n||!e)return n??e;let t={commits:vt(n.commits,e.commits),
messages:vt(n.messages,e.messages)};return[n,e].some(r=>r.isLeft&&r.messages===t.messages)?co(t):t}function Xe(n,e){return n<e?n:e}function vt(n,e){return n>e?n:e}var _0=32,Lk=200n,sr=2n**64n-1n,gi=O({stream:v,position:_,id:v,tenure:I}),_c=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:r,isOwn:s})=>s&&r===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:r})=>r!==e.id);this.streams.set(e.stream,[...t,e].sort((r,s)=>Number(r.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:r}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===r&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-E.entries))}remove(e,t){let r=this.
of(e).filter(s=>!t(s));if(r.length>0)this.streams.set(e,r);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===sr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,r){return this.of(e).filter(({position:s})=>t<=s&&s<r)}oldestWindow(e,t,r){
let s=this.within(e,t,r).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Lk);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var kh=4096,Ik=O({record:v,position:_}),N0=O({numberings:R(ue(v,O({losses:R(_),base:_}))),aside:R(ue(Ik,gi))});function H0(n,e){return(n.current.loss>0||e.current.loss>0)&&!e.continues(n.current.record)}
var Bc=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??vr.PLAIN}setAside(e,t){for(let r of t){let s=e.tenures[r.tenure];s&&this.aside.push([{record:s.record,position:Me(s,
r.position)},r])}this.aside=this.aside.slice(-kh)}follow(e,t,r){let s=this.aside.filter(([o,i])=>i.stream===t&&_k(o,e,r));return s.length>0&&(this.aside=this.aside.filter(o=>!s.includes(o))),{survivors:s.
map(([,o])=>o),rewind:this.renumber(t,r)}}mayHold(e,{start:t}){let r=([{position:s},o])=>o.stream===e&&t<=s;return this.aside.length>=kh||this.aside.some(r)}renumber(e,t){let r=this.numbering(e);return t.
base>0n?this.numberings.set(e,t):this.numberings.delete(e),B0(r,t)}saved(){return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:r}){let s=new Map(t.map(([c,{losses:l,base:f}])=>[
c,new vr(l,f)])),o={ours:new Map,theirs:new Map},i=e&&Me(e.current,0n);for(let c of new Set([...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??vr.PLAIN],u=l.base!==i&&(f.base===
i||f.base>l.base),h=u?this.renumber(c,f):B0(f,l);h!==null&&o[u?"ours":"theirs"].set(c,h)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...r.filter(([,{id:c}])=>!a.has(
c))].slice(-kh),o}};function B0(n,e){let t=n.parting(e);return t===null||e.position(t)-t>n.base?null:Xe(n.position(t),e.position(t))}function _k({record:n,position:e},t,r){return t.has(n)&&r.has(e)}var wi=5e3,Bk=2e3,lo=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,r=()=>!1){
this.user=e,this.group=t,this.isServedAfter=r}want({tenure:e,last:t=null,web:r=null}){this.web=r,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!uh(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let r=new Map([...t,...this.hints].map(s=>[Sh(s),s]));this.hints=[...r.values()].slice(0,E.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let r=this.chain?.rival(e);if(!r)return this.take(this.merged(e),e.card);let s=this.chain?.contest(r.chain);if(s==="Wins")return this.take(r.chain,e.card);if(s==="Loses")throw new Ln;
if(this.evidence=r.evidence??this.evidence,(this.wanted&&uh(r.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(r.signer.number))return this.take(r.chain,e.card);throw this.wanted&&
e.card&&Qt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Jn(r.evidence)}merged(e){try{return Bn.merge(this.group,this.chain,e)}catch(t){let r=t instanceof _e&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw r&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let r=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&H0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(r&&r.server!==o&&this.expect(0,[r]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=kc(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Sh(t)===Sh(e))?this.hints:[...this.hints.slice(0,E.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
r=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,E.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:r,
certificate:t.credential},c=b.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let r of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(r);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw ss(t)}searchLinks(){let e=this.user.links.to(pe,[{server:pe,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let r=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=Ic((await e.call(r,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Ln}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await en(({signal:r})=>e.call(t,{signal:r}),Bk,z())}async askOnce(e){let t=Math.min(wi,this.user.timeLimitMs),{errors:r}=await en(
({signal:s})=>this.ask(e,{signal:s}),t,z(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),r}};function Sh({server:n,addresses:e}){return`${n}@${e}`}function fo(n,e){let{joined:t,floor:r,demoted:s,naming:o}=n;return{...n,joined:e.position(t),floor:e.position(r),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function Nk(n,e){
let{origin:t}=n;return{...n,origin:t&&{...t,position:e.position(t.position)}}}function Hk(n,e){let t=n.naming&&{...n.naming,position:e.position(n.naming.position)};return{...n,naming:t,created:e.position(
n.created)}}var P0={Roster:fo,Bans:(n,e)=>e.position(n),Invites:Nk,Channels:Hk};function Nc(n,e){let t=e?Yn(e.content):"Message";if(t!=="Message"&&t!=="Purge")return n;let r=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,n+1n+(r?1n<<40n:0n))}function uo(n){return BigInt.asUintN(
40,n)}function us(n){return uo(n)-(n>>40n)}function Hc(n){return 1n<<BigInt(n)}function U0({level:n,start:e}){return e+Hc(n)}function Pk(n,e){let t=[];for(let r=n;r<e;){let s=0;for(;r%Hc(s+1)===0n&&r+Hc(s+1)<=e;)s++;t.push({level:s,start:r}),r+=
Hc(s)}return t}var Pn=class n{peaks;static EMPTY=new n([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?U0(e):0n}root(){let e=pe;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let r=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=r.at(-1);o?.level===s.level;o=r.at(-1))r.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new n([...r,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let r=Pk(this.size,e);return r.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,r[i]?.level),this)}descendsFrom(e,t){
let r=this.peaks.map(U0).find(o=>o>=e.size);return(r===void 0?null:e.fill(r,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function D0(n,e,{position:t,peaks:r,...s}){let o=Pn.EMPTY.fill(t,r);return x(o,"Link.Peaks"),{group:n,stream:e,tree:o,...s}}function yi(n){return{stream:n.stream,position:n.tree.size-1n,id:n.previous}}
function Et(n){return{stream:n.stream,position:n.position,id:b.commit(n)}}function Un(n,e){return n.stream===e?.stream&&n.position===e.position&&n.id===e.id}function Pc(n,{header:e,peaks:t,closing:r},s){
if(n.position>=s.tree.size-1n||!Un(Et(e),n))return!1;let o=Pn.EMPTY.fill(n.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(n.id),r)}function hs(n){return n.tenure+(n.class==="Seal"?1:
0)}function F0(n,e,t,r){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:n,stream:s,tree:t.push(a),previous:a,roots:r,messages:o,tenure:hs(e),time:i}}function Eh(n,e,t,r){return x(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(r)===e.state,"Link.Roots"),F0(n,e,t,r)}function q0(n,{positions:e,subtrees:t,last:r,changes:s}){let o=e.start===n.tree.size?n.tree.fill(e.end-1n,t):
null;x(o,"Link.Peaks");let i=s.reduce(K0,n.roots);return r.kind==="Id"?{...n,tree:o.push(r.value),previous:r.value,roots:i}:(x(r.value.time>=n.time,"Link.Time"),Eh(n.group,r.value,o,i))}function j0(n,e){
x(e.time>=n.time,"Link.Time");let{group:t,stream:r,tree:s}=n,o=e.kind!=="Withheld";x(!o||ts(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Yn(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>se(
r)&&(h==="Citation"||h==="Extensions");x(i!=="Message"||a.every(c),"Link.Roots");let l=Dk(n.roots,a),f=o?Ft(t,r,e.entry):pe,u={stream:r,position:s.size,previous:n.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:n.tenure,time:e.time,class:i,messages:Nc(n.messages,o?e.entry:null),state:b.state(l),author:o?It(e.entry):e.author,entry:o?b.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:F0(t,u,s,l)}}var Uk=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions"];function Dk(n,e){let t=n,r=-1;for(let s of e){let o=Uk.indexOf(s.kind),
i=K0(t,s);x(o>r&&b.state(i)!==b.state(t),"Link.Roots"),[t,r]=[i,o]}return x(t.citation>=n.citation&&t.members<Ds,"Link.Roots"),t}function K0(n,e){switch(e.kind){case"Settings":return{...n,settings:e.value};case"\
Roster":return{...n,roster:e.root,members:e.members};case"Bans":return{...n,bans:e.value};case"Invites":return{...n,invites:e.value};case"Channels":return{...n,channels:e.value};case"Citation":return{
...n,citation:e.value};case"Extensions":return{...n,extensions:e.value}}}function Uc(n,e,t=b.statement){let r=n.tenures[e.value.tenure];return x(r,"Tenure"),x(e.value.group===n.group&&Lt(r.key,t,e),"Signature"),e}function Dc(n,e){let t=n.tenures[e.value.tenure]?.key,r=t&&e.
value.heads.length>1&&Lt(t,b.flatStatement,e);return Uc(n,e,r?b.flatStatement:b.statement)}function Dn(n,e,t){x(t.value.tenure===n.current.number,"Tenure");let r=Uc(n,t);return x(r.value.request===e,"\
OtherRequest"),r}function $0(n,e,t){x(t.kind==="Verdicts","Shape");let r=Dn(n,b.submit(e),t.value),{verdicts:s}=r.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Tn(c.value);x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===pm(n.group,i),"Receipt"),x(l.class===Yn(i.entry.content)&&l.author===It(i.entry),"Re\
ceipt"),x(!G0(l)||i.entry.content.kind==="Decline","Receipt");let f=n.tenures[l.tenure];return x(f,"Receipt"),{...Et(l),position:Me(f,l.position)}});return{statement:r,results:o}}function Rr(n,e,t){x(
t.kind==="Verdicts","Shape");let r=Dn(n,b.ask(e),t.value),{heads:s,verdicts:o}=r.value;return x(s.length===0&&o.length===1,"Shape"),{statement:r,verdict:o[0]}}function Fc(n,e,t){let{statement:r,verdict:s}=Rr(
n,e,t);return x(s?.kind==="Refused"||s?.kind==="Handoff","Shape"),{statement:r,verdict:s}}function qc(n,e,t){x(t.kind==="Verdicts","Shape");let r=Dn(n,b.ask(e),t.value);return x(r.value.verdicts.length===
0,"Shape"),{statement:r}}function Ah(n,e=[]){return{kind:"Check",held:b.heldHeads(n.map(({id:t})=>t).sort()),channels:e.toSorted()}}function W0(n,e,t,r){x(r.kind==="Verdicts","Shape");let s=Dn(n,b.ask(
e),r.value),[{heads:o,verdicts:i},{operation:a}]=[s.value,e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.held===Ah(t).
held,"Shape"),{statement:s,heads:t})}function G0({state:n}){return n===pe}function xi({verdicts:n}){return n.flatMap(e=>e.kind==="Committed"&&!G0(e.value)?[e.value]:[])}function gn({value:n}){return[...n.
heads,...xi(n).map(e=>Et(e))]}function z0(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Rr(n,e,t)];x(r.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,r.from+BigInt(E.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
r.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function Oh({reader:n,requester:e},t){return[...n.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function bi(n,e,t){let{directory:r,reader:s}=n,o=r.chain?.rival(e),i=o&&r.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void r.learn(e);if(r.evidence=o.evidence,!t)return;let a=o.evidence?Oh(n,o.signer.number):[];r.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new je(o.evidence)}var ho=120,Mh=12;function vi({kind:n}){return n==="Message"?n:["Ban","Kick","Purge","Retract","Revoke"].includes(n)?"Removal":"Other"}function jc(n){return vi(n)!=="Removal"&&!["Join","Accept","SetHom\
e"].includes(n.kind)}function Kc(n){return!Yt(n)&&!qt(n)&&n.kind!=="Create"}function Fn({content:n,annex:e}){return Yt(n)?null:e.turn}function po(n,e,t){return e.kind==="Message"?n:t.toString(16).padStart(
Mh,"0")+n.slice(Mh)}function X0(n,e,t){let r=n-fe(n)===t.position-fe(t.position),s=Number.parseInt(e.slice(0,Mh),16);return n>t.position&&(r||s>=t.time+ho)}function Y0({author:n,content:e},{author:t,content:r}){
let s=(...c)=>c.includes(e.kind),[o,i]=["user"in e&&e.user,"key"in e&&e.key];if((s("Leave")?n===t:(s("Kick","Ban")||Z0(e))&&o===t)&&(r.kind==="Invite"||r.kind==="Offer"))return!0;switch(r.kind){case"B\
an":return s("Unban")&&o===r.user;case"Unban":return s("Ban","Unban")&&o===r.user;case"Kick":return s("Join","Accept")?n===r.user:(s("Offer","PassOwnership")||e.kind==="SetRole"&&e.role==="Moderator")&&
o===r.user;case"Offer":return s("Revoke")?i===r.user:s("Decline","Leave")?n===r.user:s("Kick","Ban")&&o===r.user;case"SetRole":return(s("SetRole","PassOwnership")||r.role==="Moderator"&&s("Kick","Ban"))&&
o===r.user;case"Revoke":return s("Invite")&&i===r.key||s("Offer")&&o===r.key;case"Invite":case"PauseInvite":case"RateInvite":return s(r.kind,"Revoke")&&i===r.key;case"Set":return e.kind==="Set"&&V0(e.
value)===V0(r.value);case"SetName":case"SetHome":return s(r.kind,"SetProfile","Join")&&n===t;case"SetProfile":return s("SetName","SetHome","SetProfile","Join")&&n===t;case"Leave":return s("Join","Acce\
pt")&&n===t;case"Create":return s("Leave")&&n===t;case"Decline":return s("Offer")&&o===t;default:return!1}}function J0(n,e){return(n.kind==="Kick"||Z0(n)||qt(n))&&e.kind!=="PassOwnership"}function Z0(n){
return n.kind==="SetRole"&&n.role==="Member"}function V0(n){return n.kind==="Key"?`Key ${n.name}`:n.kind==="Rule"?`Rule ${n.value.kind}`:n.kind}var Tr=0;function Q0(n,e){return n==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(n)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(n)?"Keep":n==="DeadlineTooFar"||n==="WrongTurn"?"\
Sign":"Fail"}function $c(n){return!["DeadlinePassed","NotMember","Unsettled"].includes(n)}function eg(n,e){return e>1?"Split":n==="Length"||n==="Circles"?"Fail":"Keep"}var tg=["Lost","Doubtful","Unsee\
n","Kept"];function ng(n,e,t){return!n||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function ds(n,e){return e!==null&&String(re(bn,n))===String(re(bn,e))}function rg(n,e,t){return e<=n?"Keep":t?"Sign":
"Fail"}function sg(n){let e=n.findIndex(([t,r])=>t!==n[0]?.[0]||r!==n[0][1]);return e<0?n.length:e}function og(n,e){return(Number(n.isDiscarded)-Number(e.isDiscarded)||n.signings-e.signings||n.changes-
e.changes)>0}var Fk=he({Waiting:{},Sent:{record:v,position:_},Refused:{refusal:ka},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:gu}}),qk=O({position:_,time:I,stream:v,record:v}),Rh={id:me,number:_,signings:I,changes:I,
stream:v,authorHash:v,since:_,lastDeadline:I,status:Fk,addressed:P(Ot)},ig=O({...Rh,isPlain:Pe,kind:kt("Message","Removal","Other"),unanswered:P(_),intent:P(bn),landings:R(qk),isMoot:Pe,judged:P(v),isTold:Pe}),
ps={addressed:null,intent:null},Wc={...ps,status:{kind:"Discarded"}},Th={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function Gc(n,e){let{stream:t,entry:r}=e,s=It(r);return{
...Th,id:n??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:r.deadline,status:{kind:n===null?"Unknown":"Waiting"},addressed:e,isPlain:n===null,kind:vi(r.content)}}var Cr=({
isPlain:n,id:e})=>`${Number(n)}${e}`,At=({status:n})=>n.kind==="Waiting",Lr=({addressed:n})=>n?.entry.deadline??Tr,ms=n=>Lr(n)!==Tr,or=n=>it(n)?.kind==="Create";function it({addressed:n,intent:e}){return n&&
(e??n.entry.content)}function gs({status:n,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(n.kind)&&!e&&!t}function zc(n){let e=it(n);return e?.kind==="Message"?e.body.length:e?.kind===
"Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function En({addressed:n}){return{unanswered:null,addressed:!n||n.entry.deadline===Tr?n:{...n,entry:{...n.entry,
deadline:Tr}}}}function ag({stream:n,entry:e},t){let r={...e.annex,covers:e.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:n,entry:{...e,content:t,annex:r,deadline:Tr}}}}function Vc({
addressed:n}){return n?.entry.content.kind!=="Ban"?{isMoot:!0}:ag(n,{kind:"Kick",user:n.entry.content.user})}function Xc({addressed:n}){if(n?.entry.content.kind!=="Join")return{...ps,isMoot:!0};let{content:e}=n.
entry;return e.profile.name?ag(n,{...e,profile:{...e.profile,name:""}}):{}}function Yc({status:n},{position:e,stream:t,record:r}){return n.kind==="Discarded"?{}:{status:{kind:"Sent",record:r,position:e},
stream:t,isTold:!1}}function ki(n,e){let{position:t,stream:r,record:s}=e;return n.some(o=>o.position===t&&o.stream===r&&o.record===s)?n:[...n,e].sort((o,i)=>Number(o.position-i.position))}function cg(n,e){
let t=({status:a,signings:c,changes:l})=>({isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[r,s]=og(t(n),t(e))?[n,e]:[e,n],o={...r,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.
landings.reduce(ki,o.landings),isMoot:o.isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...ps}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,Lr(a),a.unanswered,
a.landings.length,a.isMoot,a.judged,a.isTold].join();return i(o)===i(n)?n:o}var jk={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function Jc(n,e){let{content:t,version:r}=e;if(t.kind==="Create")return{...n,guarded:r>=
lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...n,[jk[o]]:i}}return n.heir&&(t.kind==="PassOwnership"||Cn(e)===n.heir)?{...n,heir:null}:n}function Kk(n){if(n.
kind==="Channel")return n.value.kind!=="Archive";if(n.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(n.kind);let{kind:e,value:t}=n.value;return e===
"Name"||e==="Topic"||e==="Key"&&t!==null}function Ch(n){return n.kind!=="Purge"?n.kind==="Set"&&n.value.kind==="RetentionS":n.ranges.reduce((e,{start:t,end:r})=>e+fe(r)-fe(t),0n)>E.purgePositions}function Zc(n){
return n.kind!=="Set"?n.kind==="SetRole"||n.kind==="PassOwnership":n.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(n.value.value.kind)}function lg(n,e,t){return n.closed&&Kk(e)?"GroupClose\
d":n.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":n.guarded&&t!=="Owner"&&Ch(e)?"Guarded":null}function fg({content:{kind:n},annex:e}){return n==="Message"||["Join","SetName","SetProfile"].includes(
n)&&e.covers[0]?.kind==="Salt"}function ug(n,e){return n.find(It(e.entry))??n.push(Gc(null,e))}var Lh=n=>n.isPlain&&n.landings.length===0,hg=({addressed:n},{entry:e})=>n?.entry.signature===e.signature;function dg(n,e,t){let r=ug(n,
e);if(!Lh(r)||r.unanswered!==null&&hg(r,e))return!1;let[s,o]=[e.entry.deadline,r.signings+1];return n.change(r,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Qc(n,e.entry),
!0}function Qc(n,e){let t=n.retractedBy(e);t&&n.change(t,Xc(t))}function pg(n,e,t){let r=n.find(It(e.entry));r&&Lh(r)&&hg(r,e)&&$c(t)&&n.change(r,{...ps,status:{kind:"Refused",refusal:t},unanswered:null})}
function Si(n,e,t,r){let s=ug(n,e);mg(n,s,t),xg(n,e,r,o=>o.position<(s.landings[0]??t).position),tl(n,e.stream,e.entry.content)}function mg(n,e,t){let r=ki(e.landings,t),s=Lh(e)?t.position:Xe(e.since,
t.position);r!==e.landings&&n.change(e,{...Yc(e,t),landings:r,since:s,unanswered:null})}function gg(n,e,t,{streams:r,refusals:s},o){for(let[i,a]of t.entries()){let{stream:c}=a,l=r.find(({state:h})=>h.
head.stream===c);if(!l)continue;let[f,u]=[l.member.joined,l.member.joined_at];s[i]===null?Si(n,a,{position:f,time:u,stream:c,record:e.current.record},o):n.changeAll(h=>h.stream===c&&it(h)?.kind==="Lea\
ve"&&{isMoot:!0}),n.trim()}}function wg(n,e,{streams:t}){n.changeAll(r=>{let{isTold:s,status:o,stream:i}=r;return s&&o.kind==="Refused"&&o.refusal==="AlreadyMember"&&["Join","Accept"].includes(it(r)?.
kind??"")&&!t.some(({state:a})=>a.head.stream===i)&&!n.all().some(a=>[e,i].includes(a.stream)&&it(a)?.kind==="Leave")&&{isTold:!1}})}function el(n,e,t,r,s){for(let{stream:o,position:i,header:a,entry:c}of r){
let l=!c||c.author===e?n.find(a.author):void 0,f=t?.tenures[a.tenure];if(l&&f&&mg(n,l,{position:i,time:a.time,stream:o,record:f.record}),l&&(!c||ts(c))&&n.change(n.latest(l)??l,Xc(l)),!c)continue;tl(n,
o,c.content);let u=l?.landings[0];xg(n,{stream:o,entry:c},d=>!t||s(d),d=>u?d.position<u.position:X0(i,c.salt,d)),!(u||c.author!==e)&&(Qc(n,c),$k(n,{stream:o,entry:c},i))}}var yg=({addressed:n},e)=>n!==
null&&Y0(e,n.entry);function xg(n,{stream:e,entry:t},r,s){Yn(t.content)==="State"&&n.changeAll(o=>o.stream!==e||!yg(o,t)||!o.landings.slice(0,1).some(s)?!1:o.addressed!==null&&J0(o.addressed.entry.content,
t.content)&&r(o)?o.kind==="Removal"&&{kind:"Other"}:Vc(o))}function bg(n,e){let t=({number:r,stream:s,status:o,addressed:i})=>r>e.number&&s===e.stream&&o.kind==="Unknown"&&i!==null&&yg(e,i.entry)&&!ds(
i.entry.content,it(e));return e.landings.length>0&&n.all().some(t)}function $k(n,{stream:e,entry:t},r){let s=b.salt(t.salt);n.changeAll(o=>{let i=o.stream===e?it(o):null;return i?.kind==="Retract"&&i.
salt_hash===s&&i.position!==r&&{intent:{...i,position:r},judged:null}})}function Wk(n,e){return n.kind==="Purge"||n.kind==="Missing"?n.ranges.some(({start:t,end:r})=>t<=e&&e<r):n.kind==="Retract"?n.position===
e:n.kind==="Expire"&&e<n.before}function tl(n,e,t){Yn(t)==="Purge"&&nl(n,e,(r,{kind:s})=>Wk(t,r)&&(s==="Message"||Jo(t,fe(r))))}function vg(n,e){nl(n,e,(t,{addressed:r})=>r!==null&&fg(r.entry))}function nl(n,e,t){
n.changeAll(r=>r.addressed!==null&&(r.kind==="Message"||r.addressed.entry.annex.covers.some(Boolean))&&r.landings.some(o=>o.stream===e&&t(o.position,r))&&Xc(r))}var kg=n=>ms(n)||n.landings.length>0;function Sg({streams:n},e){return n.find(({state:t})=>t.head.stream===e)}function Eg({storedMember:n,numbering:e},t){return n.floor<=e.index(t)}var rl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:r,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(kg);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await r.probe(z());if(i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;for(let c of e.due())this.takeUp(c,a);for(let[
c,l]of e.queues()){let f=l.filter(kg);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof ne)throw u;i.failures.push(u)}}return i}takeUp(e,t){
let{record:r,chain:s,fates:o}=this.parts.requester,i=o.of(e)==="Doubtful"?"Unknown":"Lost",a=this.isInDoubt(e,Sg(t,e.stream))?i:"Waiting";r.change(e,{status:{kind:a},judged:s?.current.record??null,isTold:e.
isTold&&e.isPlain})}isInDoubt(e,t){let r=it(e)?.kind;return r==="Message"?this.parts.user.asksBeforeRepeating:r==="Purge"||r==="Retract"?!1:!r||t!==void 0&&!Eg(t,e.since)}async search(e,t,r,s){let{reader:o,
requester:i}=this.parts,a=Sg(r,e);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"From",start:0n,count:0},z())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.
latest(f);if(!u||!At(u)||u.signings!==f.signings)continue;let h=it(u);if(u.isMoot||!h||bg(c,u)){let m=!u.isMoot&&h?.kind==="Ban";c.change(u,m?Vc(u):{status:{kind:"Lost"},isMoot:!0});continue}let d=qt(
h)?0:Lr(u),p=rg(d,r.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(u,p==="Sign"?En(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let r=it(e)?.kind;return t?e.unanswered===null||Eg(
t,e.unanswered):r==="Join"||r==="Accept"?!0:r==="Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,r){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,
c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:y})=>{let w=this.searched.get(m);return w?.breaks===r&&w.stream===e?w.next:Xe(
g,(y&&i.retractedBy(y.entry)?.unanswered)??g)},u=l.map(f).reduce(Xe),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(Lr)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.
pages(e,u,2n**64n-1n,z(),{ofMessages:p}))if(el(i,o.userKey,r===o.breaks?o.chain:null,m,a.isKept),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())
i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)this.searched.set(m,{breaks:r,stream:e,next:u})}};var mo=2n**64n-1n;function Rt(n){return{kind:"Before",end:mo,count:n}}function Ag(n){return{kind:"MessagesBefore",start:0n,end:mo,count:n}}function ws({kind:n}){return n==="From"||n==="MessagesFrom"}function Ei({
kind:n}){return n==="MessagesFrom"||n==="MessagesBefore"}function Og({kind:n}){return n==="MessagesBefore"}function Ih(n,e){let t="start"in n?{...n,start:e(n.start)}:n;return"end"in t?{...t,end:e(t.end)}:
t}function ys(n,e,t){let r=a=>a<e?e:a>t?t:a,[s,o]=[Ih(n,r),BigInt(Math.min(n.count,E.slots))];if(s.kind==="From")return{start:s.start,end:r(s.start+o)};if(s.kind==="Before")return{start:r(s.end-o),end:s.
end};let i=ws(n)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function Mg(n,e,t){let r=Math.min(n.count,E.slots);return e-t>=r+E.pageOthers?0:Math.max(r-t,0)}var Gk=8,_h=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function Rg({reader:n},e,t){let r=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;r.length>0;){let s=r.splice(0,Gk),o=await Promise.all(s.map(i=>n.read(
e,{kind:"From",start:i,count:1},z()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&am(a))throw new _h(i)}}async function sl(n,e,t){let[r,s]=[
n.requester.losses.numbering(e),[]];for(let o of t)for(let i of r.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await zk(n,e,i.start)||s.push(i);return s}async function zk({reader:n},e,t){let{page:[
r],state:s,member:o}=await n.read(e,{kind:"From",start:t,count:1},z());if(r?.position!==t)return t<o.floor;if(!r.entry?.annex.covers.some(Boolean))return!1;let{author:i}=r.entry;return(await n.members(
e,[i],z())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===r.index)}function Ai({reader:n,requester:e},t){let r=n.heads.get(t),s=r&&e.chain?.tenures[r.tenure];return s?Me(s,r.position):0n}async function Bh(n,e,t,r){let[{record:s},o]=[n.requester,it(e)];if(!e.addressed||
!o)return;let{signer:i}=e.addressed.entry.annex;if((i.kind==="Certified"?i.value.number:0)<n.user.key.keys.number&&e.landings.length>0&&(o.kind==="Invite"||o.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let c=Vk(n,e)??await Xk(n,e.stream,{...e.addressed.entry,deadline:t,content:o});if(r!==n.requester.breaks)return;if("kind"in c)return s.change(e,{status:c,isTold:c.kind==="Los\
t"&&(e.isTold||!e.isPlain)});let[l,f]=[Tg(n,e.stream,c),or(e)?0n:Ai(n,e.stream)];s.change(e,{addressed:l,stream:l.stream,authorHash:It(l.entry),intent:c.content===o||ds(c.content,o)?null:o,since:e.signings>
0||e.isPlain?Xe(e.since,f):f,unanswered:f,lastDeadline:t,signings:e.signings+1})}function Vk({reader:n,requester:e,directory:t},{isPlain:r,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return r||n.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:n.heads.has(t.group)?"NoAccess":"NotMember"}}function Tg({user:{key:n},directory:{group:e}},t,r){let s={...r,annex:{
...r.annex,signer:n.signerOf(r.content,t===e)}},o=s.content.kind==="Create"?Xn(e,s):t;return{stream:o,entry:{...s,signature:n.sign(Ft(e,o,s))}}}async function Xk(n,e,t){let{requester:r,reader:s}=n,[{chain:o,
record:i},a]=[r,r.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Me(o.current,0n),[{content:l,salt:f},u]=[t,Kc(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await sl(
n,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===void 0)return{kind:"\
Lost"};l={...l,position:h}}else if(Yt(l)){let h=await r.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??-1))return{kind:"Los\
t"};u=h}else if(qt(l)){let{state:h}=await s.read(e,Rt(0),z());f=f.slice(0,16)+Ja(h.tip.tree.size).slice(16)}return{...t,content:l,salt:f,annex:{...t.annex,turn:u}}}function Cg(n,{addressed:e,landings:t},r){
if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,n.requester];if(r==="StaleChain")return Fn(o)!==null&&Fn(o)!==i?.epoch;if(r==="WrongKey")return t.length>0&&Tg(n,s,o).entry.signature!==o.signature;
let[{content:c},l]=[o,a.numbering(s)];return r!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!ds(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var Yk=49152,Jk=4,il=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new rl(e)}async round(e){let[{requester:t,keeper:r},s]=[this.parts,await this.reviewer.review(e)];await this.signFronts(
e,s);let o=new Set(ol(e,s).flat().filter(ms));if(await r.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=ol(e,s).map(l=>Lg(l,f=>o.has(f))).values(),a=[],c=async()=>{
for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:Jk},c)),await r.persist(),s.failures.length>0)throw s.failures[0];return a}async signFronts(e,t){
let{requester:r,reader:s}=this.parts,o=a=>t.hasSnapshot||or(a)||s.heads.has(a.stream);(!r.time.isKnown||![...e.queues().values()].flat().every(o))&&await s.probe(z());let i=r.deadline();for(let a of ol(
e,t))try{for(let c of a.filter(l=>!ms(l)))await Bh(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.push(c)}for(let a of ol(e,t).flat().filter(ms))r.record.change(a,{unanswered:a.
unanswered??Ai(this.parts,a.stream)})}async send(e,t){let[{requester:r,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,z(),performance.now());let i;try{i=await r.submit(
e.flatMap(({addressed:a})=>a??[]),{signal:z()},!0)}catch(a){if(!(a instanceof yt))throw a;let c=eg(a.quota.kind,e.length);if(c==="Keep")throw a;return c==="Fail"&&r.record.change(o,{status:{kind:"Over\
Quota",quota:a.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[a,c]of i.entries())typeof c=="string"?await this.noteRefusal(e[a],c,t):this.parts.spotChecks?.noteReceipt({...c,position:fe(c.position)});
return i.filter(a=>typeof a!="string")}async noteRefusal(e,t,r){let[{record:s},o]=[this.parts.requester,Q0(t,Cg(this.parts,e,t))];o==="Renew"?(await Bh(this.parts,e,Lr(e),r),this.parts.hastenOutbox()):
o==="Sign"?s.change(e,{...En(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):o==="Fail"&&s.change(e,{...t==="NotMember"?{}:En(e),status:{kind:"Refused",refusal:t},isTold:e.isTold&&t==="NoSuchT\
arget"})}};function Lg(n,e){let t=n.findIndex(r=>!e(r));return n.slice(0,t<0?void 0:t)}function ol(n,{searched:e}){let t=r=>[Lr(r),r.addressed&&ms(r)?Fn(r.addressed.entry):null];return[...n.queues().values()].
map(r=>{let s=0;return Lg(r.slice(0,Math.min(sg(r.map(t)),E.entries)),o=>{let i=s<Yk;return s+=zc(o),i&&!o.isMoot&&(o.landings.length===0||e.has(o.authorHash))})})}var Zk=32,Qk=32;function Hh({tenures:n}){return n.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var Ig=O({edition:I,loss:I,start:_,dates:R(ue(_,I)),rises:R(ue(_,mi))}),Nh=n=>Me({loss:n},0n),xs=class n{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:r,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,r,[...s],[...o]]}noteDelivery(e,t){this.start=Xe(this.start,e);let r=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[r];s?.[0]!==e&&(s?.[1]===t&&kn(s[0])===kn(e)?this.dates[r]=[e,t]:this.dates.splice(r+1,0,[e,t]),this.dates.length>Zk&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([r,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return kn(i)===kn(r)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:r}){let s=([a,c])=>a-e||c.commits-t||c.messages-r;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:r}]);let[o,i]=this.rises;o&&i&&this.rises.length>Qk&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([r])=>r<=e)+1);return t&&this.edition++,t}hasMet({
start:e,end:t}){return this.dates.some(([r])=>e<=r&&r<t)}settleShown(e,t){let r=[{start:0n,end:t.position(0n)},{start:Nh(e+1),end:Nh(kn(this.dates.at(-1)?.[0]??0n)+1)}].filter(s=>this.hasMet(s));return this.
dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],r}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),r=t(this.loss)?this.loss:0,s=([c,l])=>t(kn(c))&&e.every(([f,
u])=>f<=Math.max(kn(c),r)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+1];let a=this.dates.at(-1);return i&&{
start:a?a[0]+1n:this.start,end:Nh(kn(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new n(e):this;this.start=Xe(this.start,e.start);for(let r of e.dates)this.noteDelivery(
...r);for(let r of e.rises)this.noteRise(...r);return this}};var e1=1024,bs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[r,s]of[...t.left,...t.cursors])this.set(r,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[r]=this.left.keys();if(r&&this.left.size>e1)for(let s of[this.left,this.trails])
s.delete(r)}rewind(e,t,r){this.set(e,fs(this.progress(e),t,r))}mergeTrails(e){for(let[t,r]of e)this.trails.set(t,this.trails.get(t)?.merged(r)??new xs(r))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},Ph=class extends bs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(r=>{let s=r.
get(e)??new xs({loss:this.loss,start:t});return r.set(e,s),s})}noteDelivery(e,t){for(let r of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)r.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:r}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
fs(this.progress(s),t.position):this.progress(s);r.set(s,vh(o,r.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,r){super.rewind(e,t,r),this.bases.has(e)&&this.bases.set(e,fs(this.bases.get(e),t,r))}},
go=class{kept=new bs;released=new bs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Ph(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new bs,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,co(t))}rewind(e,t,r=t){this.rewinds.set(e,fs(this.rewinds.get(e),t,r)??{commits:r,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,r)}renumber(e,t){for(let r of[this.kept,this.released,this.session])r?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let r=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,co(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:fs(o,
a),l=i===void 0?c:fs(c,i.messages,i.commits);for(let f of r)f.set(s,vh(void 0,f.progress(s),l))}for(let s of r)s.mergeTrails(e.trails)}release(){this.released=new bs(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function _g(n,e,t){let{statement:r,verdict:s}=Rr(n,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Qt),"Shape"),{statement:r,verdict:s}}function Bg(n,e,t){let[{operation:r},
{statement:s,verdict:o}]=[e,Rr(n,e,t)];return x(r.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&r.attempt===null,"Shape"),{statement:s,verdict:o}}function t1(n){if(!(n instanceof ne&&Jt(n.errors).some(e=>Qe(e,"Unavailable"))))throw n;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function dt(n,e,t,r){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await n.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,t1);if(f.kind===t)return f;if(o=f.kind==="Problem"?Qs(f.value):new _e("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await Nt(Math.min(f.value.retry_after_ms,Mr)+cs(l),c)}},a=await ft(c=>[i(c)],r,z());if(a)return a;throw o instanceof Ue||o instanceof pn?o:new ne([new Ze(n.addresses.
join(),o)])}var n1=8;async function al(n,e,t){for(let r=0n,s=1;;s++)try{return void await dt(n,e(r),"Done",t)}catch(o){if(!(o instanceof Ue&&o.problem.kind==="Overtaken"&&s<n1))throw o;r=o.problem.place}}var Uh=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${E.records} records, so its server and its owner can no longer change`)}};function Wt({user:n},e){return n.links.
to(e.server,[e])}function cl({directory:n}){if(!n.authority)throw new ne([]);return n.authority}async function wn({directory:n}){return n.chain??n.locate()}async function tn(n){let{requester:e,directory:t}=n,
{value:r,hangUp:s}=await e.ask({kind:"Homes"},_g,{signal:z()});s();let{homes:o,last:i}=r.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=r;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Ir(n,cl(n))),{chain:a,homes:o}}async function Ir({user:n,directory:e},t,r){let s=r??{kind:"Chain",group:e.group,...e.held};return e.learn((await dt(t,s,"Chain",n.timeLimitMs)).value,t.server)}function vs({
key:n},e){if(e.owner!==n.public)throw new K("NotAllowed");return e}function nn(n,e){let{first:t,phrase:r}=n.key;if(vs(n,e).provisions.owner_key===t.public)return t;if(!r)throw new We("NeedsPhrase");return r.
recovery()}function Ng({key:n},e){return n.credential&&{certificate:n.credential,signature:n.sign(e)}}function ll({key:n},e){if(!n.certificate)return null;if(!n.phrase)throw new We("NeedsPhrase");return{
certificate:n.certificate,signature:n.phrase.recovery().sign(e)}}async function _r(n,e){let{key:t}=n.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new We("Needs\
Phrase");let r=await Ss(n,e,{kind:"OwnerKey",value:t.certificate.recovery});return r.current.record===e.current.record?r:e}function ks({group:n,last:e,records:t}){if(t.length>=E.records)throw new Uh;return{
version:mr,group:n,previous:e}}async function Ss(n,e,t,r){let s=nn(n.user,e).signed(b.amendment,{...ks(e),change:t}),o=r?{kind:"Appoint",amendment:s,hint:r}:{kind:"Amend",value:s},i=await Ir(n,cl(n),o);
return i.last!==e.last&&await Oi(n),i}async function Oi({directory:n},e=n.sourceLinks()){let t=r=>n.show(r);await Promise.all(e.filter(({server:r})=>r!==n.chain?.current.server).map(t))}var r1=2e3;async function Mi(n){let{user:e,directory:t}=n,[r,s]=[e.key.certificate?.recovery,t.authority];if(!r||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===r)return;let o=await Ir(n,s);
if(o.provisions.owner_key!==e.key.public)return;if((await Ss(n,o,{kind:"OwnerKey",value:r})).provisions.owner_key===e.key.public)throw new K("StaleChain")}async function Hg(n,{streams:[e]}){!e||!n.user.
key.certificate||(e.member.keys.recovery===null&&await n.requester.presentKey({signal:z()}),e.member.role==="Owner"&&await Mi(n))}async function Pg(n,e){n.user.key.certificate&&await ft(()=>[Hg(n,e).catch(
()=>{})],r1,z())}async function Ug(n,e,t){let{key:r,home:s,timeLimitMs:o}=n.user,i=await n.requester.presentKey({signal:z(),limitMs:o}).catch(c=>{if(!(c instanceof wt&&c.block.what==="DeletedGroup"))throw c});
if(i&&i.later!==null)throw new K("WrongKey");if(!i||!i.mayRead&&!t)return;let a=()=>t&&r.credential&&s&&e.write(e.id,{kind:"SetHome",value:s.server});try{i.mayRead||await a();let c=await e.snapshot(),
[l]=c.streams;l&&l.member.profile.home!==s?.server&&await a(),e.outbox.hasten(),await Hg(n,c)}catch(c){let l=c instanceof _t?c.cause:c;if(!(l instanceof wt||l instanceof yt))throw c}}var Br=class n{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Removals")return t.
filter(({kind:s,landings:o})=>s==="Removal"&&o.length>0);if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let r=s=>!s.isPlain&&or(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>Cr(s)===Cr(e)||!e.isPlain&&r(s))}work(){return this.requester.fates.settle(),this.items().filter(At).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t}=this.
requester;return e.reviewed!==t&&this.items().some(r=>e.of(r)==="Unseen")}due(){return this.items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outb\
ox"||this.of==="Passing")&&new n(this.requester,"Removals").work()>0}queues(){let{fates:e}=this.requester;e.settle();let[t,r,s]=[new Map,e.lostCircles(),new Set];for(let o of this.items().filter(At))this.
of!=="Removals"&&!o.isPlain&&!or(o)&&r.has(o.stream)||(this.of==="Passing"&&o.kind!=="Removal"&&s.add(o.stream),!s.has(o.stream)&&!t.get(o.stream)?.push(o)&&t.set(o.stream,[o]));return t}};var Dg=256,Ri=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function Fg(n){let{id:e,stream:t,authorHash:r,status:s}=n,[o,i]=[At(n)||gs(n)?it(n):null,s.kind==="Lost"&&!gs(n)],a={id:e,stream:t,authorHash:r,content:o,position:null,failure:null,isNeedless:i};return n.
isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind==="Refused"?s.refusal:s.kind}]}
function s1({status:n,kind:e,addressed:t}){return t!==null&&(n.kind==="Refused"||e==="Message"&&["Lost","Unknown","Sent"].includes(n.kind))}var qg=n=>n instanceof yt||n instanceof jt,fl=class{parts;courier;repeats;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t,r){
this.parts=e,this.courier=t,this.repeats=r,[this.saved,this.scope]=[e.requester.record,new Br(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,r){if(!tt(e,Dg))throw new RangeError(
`an id has at most ${Dg} bytes`);if(/\p{Cs}/u.test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!Js(r))throw new RangeError("the content is beyond the protocol's limits");
if(Yt(r)||qt(r))throw new RangeError("that content is signed for the stream as it is now, so `write` it");let s=this.saved.get(e);if(s&&s1(s)&&this.parts.requester.fates.mayBeLost(s)&&this.saved.change(
s,{status:{kind:"Waiting"}}),!s){let o=po(Mt(16),r,this.parts.requester.deadline()),i=Za(this.parts.user.key,this.parts.directory.group,t,r,Tr,void 0,o),a=Be(Ot,re(Ot,i));Qc(this.saved,a.entry),this.saved.
add(e,a)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,r){return this.add(e,t,{kind:"Message",content_type:"text/plain",body:On(r)})}async createCircle(e,t,r="SinceJoin"){return await this.
add(e,pe,{kind:"Create",name:t,history:r,profile:{name:"",home:null}}),(await this.landed(e).catch(o=>{if(o instanceof Ri&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise(
(t,r)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.isInUse||(o(),i?.status==="Sent"?t(i):r(new Ri(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(
e);return t&&Fg(t)[0]}items(){return this.saved.all().flatMap(Fg)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,r]=[this.saved.get(e),this.get(e)];if(!t||!r||
r.failure&&!r.content)throw new Ri(r);return r.failure&&this.saved.change(t,{...r.failure==="Unknown"?En(t):{},status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.
get(e);return t&&this.saved.change(t,Wc),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:r}=this.parts,s=this.
saved.all().filter(c=>!c.isPlain&&At(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||qg(this.problem)&&
c.kind!=="Removal",i=()=>{},a=new Promise(c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Hn(a,r.timeLimitMs,z()).finally(i))throw this.problem??new ne([])}close(){this.isClosed=!0,
this.pause?.abort()}handOn(e){[e.isInUse,this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.
run()}))}async run(){let e=()=>this.scope.work()+this.repeats.removals.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let r=this.saved.all().filter(At);this.problem=
await this.round(t===0).then(()=>null,o=>o),this.changed(),r.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await Mc(++t,this.pause.signal)}this.pause=null}async round(e){e&&await this.
repeats.reviveRemovals(),await this.repeats.restoreRemovals();try{this.scope.work()>0&&await this.courier.round(this.scope)}catch(t){let r=new Br(this.parts.requester,"Passing");throw qg(t)&&r.queues().
size>0&&await this.courier.round(r),t}}changed(){this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var o1={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Dh=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${o1[t]}`),this.position=e,this.reason=t}};async function Fh(n,e,t,r){nl(e.record,t,u=>u===r);let{page:s,member:o,state:i,numbering:a}=await n.read(t,{kind:"From",start:r,count:1}),c=e.
fates.moved(t,r,a);if(c!==void 0)return Fh(n,e,t,c);let l=u=>new Dh(r,u);if(r<o.floor){let[u]=await n.own(t,a.index(r));if(!u||a.position(u[0])!==r)throw l("BelowFloor");return{kind:"Retract",position:r,
salt_hash:u[1]}}if(s[0]?.position!==r)throw l(r>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||ts(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:r,salt_hash:b.salt(f.salt)}}function ul(n,e,t){let[{content:r,annex:s},o]=[e,Jc(n.rules,e)],[i,[a,c]]=[s.covers[0],n.namings],[l,f]=[i?{position:t,cover:i}:null,r.kind==="Set"?r.value.kind:null],u=o===n.rules?n:{...n,rules:o};switch((r.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&Jo(r,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&Jo(r,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),r.kind){case"Create":return qh({...u,name:r.name},{kind:"History",value:r.history},t);case"BeginChannel":return qh(u,{kind:"History",value:r.value},t);case"Set":return qh(u,r.value,
t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let h=[...u.losses,r.first_lost];return x(h.length<=E.records,"Settings"),{...u,format:Math.max(u.format,lt),
seal:null,losses:h}}case"Close":return{...u,closed:r.value};default:return u}}function qh(n,e,t){switch(e.kind){case"Name":return{...n,name:e.value};case"Topic":return{...n,topic:e.value};case"History":
return{...n,full_since:e.value==="Full"?n.full_since??t:null};case"RetentionS":return{...n,retention_s:e.value};case"KeysOpen":return{...n,keys_open:e.value};case"Rule":return n;case"Key":{let r=new Map(
n.keys);return e.value?r.set(e.name,e.value):r.delete(e.name),x(sm(r),"Settings"),{...n,keys:r}}}}function jg(n,{recovery:e,number:t}){return{recovery:b.appointment([n,e]).slice(0,32),number:t}}function i1({author:n,annex:{signer:e}},t,r,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?jg(n,e.value):o;return{role:"Member",joined:t,joined_at:r,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function a1(n,e,t,r,s){let[{author:o,content:i,annex:a},
c]=[t,Cn(t)],l=(u,h)=>{let d=n.get(u);d&&n.set(u,{...d,...h(d)})};c&&n.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&n.set(i.kind==="Add"?i.user:o,i1(t,r,s,e.full_since??r));let f=a.
covers[0]?{position:r,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:jg(i.user,i.certificate),...i.
certificate.number>0&&{demoted:r,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Close":l(i.value.user,()=>({demoted:r}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.
role==="Member"&&t.version>Mn?r:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),l(i.user,()=>({role:"Owner"}))}}function Kg(n,e,t){let r=e;for(let{entry:o,index:i,header:a}of t)o&&(r=ul(r,
o,i),a1(n,r,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?Hu(o.content):[]));for(let[o,i]of n)i.naming&&s.has(i.naming.position)&&n.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function $g(n){
let e=b.mapLeaf(Rn),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??pe;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},r=[...n].map(([s,o])=>({path:BigInt(`0x${b.mapPath(
s)}`),leaf:e([s,ns(o)])}));return t(r,255n)}async function jh(n,e,t){let[r,s,o]=[await n.read(t,Rt(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",z()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await n.read(t,Rt(0));if(a.parting(
r.numbering)!==null)return jh(n,e,t);let[c,l]=[r.state.tip.tree.size,i.tip.tree.size];for await(let u of n.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new K("NoAc\
cess");if(Kg(s,r.state.settings,o),$g(s)!==i.tip.roots.roster)throw new ne([new Ze("the group's authority",new _e("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,h])=>[u,fo(h,a)]))}}var hl=class{addHint(e){if(!Qt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(z()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return jh(this,this.parts.reader,e)}async create(e){
let[{user:t},[r]]=[this.parts,(await wn(this.parts)).records],s=r?.kind==="Genesis"&&ec(r.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof K&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await Mi(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){let{entry:r}=await this.sign(pe,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Xn(this.id,r),entry:r},[o]=await this.submit([s]);if(typeof o=="string")throw mn(s,o);
return s.stream}async invite(e=[this.id],t={}){let{validForS:r=7*86400,uses:s=null}=t;if(e.length<1||e.length>E.entries)throw new RangeError(`a link invites to 1 to ${E.entries} streams`);if(!(r>0&&(s??
1)>0))throw new RangeError("validForS and uses must be more than 0");let o=tn(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(r),2**32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-
+(h===this.id)).map(h=>[h,new Ct]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return s!==null&&l&&d!==l?this.writer.writeTied(h,l,d,
p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new rs(u[0].reason):u[0].reason;return Wg(this.parts,await o,c.map(
([h,d])=>[h,d.exportSeed()]))}async link(e){return Wg(this.parts,await tn(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,r){return this.write(e,{kind:"PauseInvit\
e",key:t,is_paused:r})}rateInvite(e,t,r){return this.write(e,{kind:"RateInvite",key:t,per_minute:r})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){
return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,r){return this.write(e,{kind:"Message",content_type:t,body:r})}async retract(e,t){return this.writer.writeOnceKnown(
e,Fh(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){
return this.write(e,{kind:"Unban",user:t})}setRole(e,t,r){return this.write(e,{kind:"SetRole",user:t,role:r})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"\
SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function Wg({user:n,
directory:e},{chain:t,homes:r},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],n.homeHint??[],r].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===
u.server)===h);return yc({group:o,tenure:i.number,hints:f.slice(0,E.hints),invites:s,last:a,web:e.card?.value.web??null})}var dl={alone:1e4,relayed:6e5};function c1({purpose:n,is_relayed:e,answered_ago:t},{standing:r,failing_for:s}){let{alone:o,relayed:i}=dl;return r==="Home"||r==="Authority"||n==="Upkeep"&&(t??1/0)<i?null:
n==="FirstCheck"?o:n==="Check"?Math.min(Math.max(s??i,o),i):e?r==="Former"?null:i:o}function Gg(n,e){let[t,r]=[c1(n,e),e.asked_ago??1/0];return t===null||r<t/2?"No":r<t?"Soon":n.is_relayed&&["FirstChe\
ck","Check"].includes(n.purpose)?"One":"Now"}function zg(n,e){let t=e-n*1e3;return Math.abs(t)<dl.alone?Math.max(t,0):null}function Vg({witness:n,time:e,record:t,path:r,signature:s},o){let i=(c,l)=>b.vouchNode(c<l?[c,l]:[l,c]),a=r.reduce(i,b.vouchLeaf(t));return o.has(t)?[n,b.vouch({witness:n,time:e,root:a}),s]:null}var pl=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,r]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return r<6e4&&Math.abs(t-r)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):wo()}};function wo(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var l1=1e3,Xg=["Soon","One","Now"],f1=1e4,Yg={least:30,most:3600},Jg=O({first:I,last:I});function Zg({first:n,last:e}){return Math.min(Math.max(e-n,Yg.least),Yg.most)}function u1(n,e){return{first:n?Math.
max(n.first,e-2*Zg(n)):e,last:e}}function h1(n){let e=wo()-n.last;return e>=0&&e<Zg(n)}var Ti=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},ml=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:r,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Xg):[]).map(({server:a})=>a).slice(0,La);return e==="Direct"?{witnesses:i,held:[s.known,r?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,r,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,r,Xg).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?zg(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Vg(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await Wa(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,r,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await Hn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(l1,r/2),s);let[{silences:i},a]=[this.directory,wo()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,u1(i.get(c),a));this.answered=new Ti}heard(e,t){this.asked.
set(e,{at:new Ti(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,r){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return r.includes(Gg(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let r=this.sourcesDue(e,t,["One"]),s=r.splice(Math.floor(Math.random()*r.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[r,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Ti,isSilent:!0,failingSince:r?.failingSince??null,awaited:null},a=en(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),f1,z(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!r?.isSilent&&!(s&&h1(s))&&(o.awaited=a),this.asked.set(e,o)}};var Ci=1024,d1={Message:256,Removal:1024,Other:256,Unlanded:256},p1=262144,Qg=O({items:R(ig),madeWay:_}),yo=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(Cr(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let r=this.all().filter(({isPlain:s})=>!s);if(r.filter(At).length>=Ci)throw new RangeError(`${Ci} entries are waiting in the outbo\
x already`);if(r.filter(gs).length>=Ci)throw new RangeError(`${Ci} items of the outbox have failed; retry or discard some`);this.push(Gc(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(Cr(t),t),this.changed(),t}change(e,t){let r=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!r)return;let s={...e,...t},o=s.signings+Number(At(e)&&gs(s));this.byKey.set(Cr(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let r=e(t);r&&this.change(t,r)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[r,s]=[this.all(),new Map(e.map(i=>[Cr(i),i]))],o=vt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,cg(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=vt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[vt(this.madeWay,t),vt(this.end,o)],this.trim(),(r.length!==this.byKey.size||this.all().some((i,a)=>i!==r[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
r,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,!s.isPlain&&(At(s)||gs(s)))continue;let[o,i]=[s.landings.length>0?s.kind:"Unlanded",zc(s)],a=e.get(o)??{count:0,bytes:0};e.set(o,a),a.bytes+=i;let c=++a.
count>d1[o];(s.isPlain?c:t>Ci)?(this.madeWay=vt(this.madeWay,s.number+1n),this.byKey.delete(r)):s.addressed&&(c||i>0&&a.bytes>p1)&&this.byKey.set(r,{...s,...ps})}}};var m1=O({record:v,position:_,time:I,addressed:Ot,bytes:I}),tw=O({own:R(m1),outbox:R(O(Rh))});function ew({record:n,position:e,time:t,addressed:r}){return{position:e,time:t,stream:r.stream,record:n}}function nw({
own:n,outbox:e}){let[t,r]=[new yo,new Map(n.map(s=>[It(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,r.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[ew(a)]:[];o.kind==="Sent"&&(l=ki(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?vi(c.entry.content):"Messa\
ge";t.push({...s,...Th,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of n)Si(t,s.addressed,ew(s),()=>!0);return t.saved()}var rw=R(ue(I,I));function Li(n,e,t){let r=new Map(n);return e!==null&&r.set(e,Math.max((r.get(e)??0)-1,0)),t!==null&&r.set(t,(r.get(t)??0)+1),[...r].filter(([,s])=>s>0)}var sw=6,ow={group:v,chain:Ut,hints:R(Ve)},iw={...ow,heads:R(gi),receipts:R(gi),cursors:R(ue(v,mi))},aw={...iw,isResumed:Pe,left:R(ue(v,_))},cw={...aw,own:R(v),statements:R(ae(cn)),unused:I,silences:R(
ue(B,Jg))},lw={...cw,left:R(ue(v,mi)),losses:N0},fw=O({...lw,record:Qg,markers:R(ai),trails:R(ue(v,Ig)),unsaved:rw}),g1=O({...lw,lists:tw,markers:R(ai)}),w1=O(cw),y1={numberings:[],aside:[]},x1=O(aw),
b1=O(iw),v1=O({...ow,heads:R(wr),cursors:R(ue(v,_))});function Ii({heads:n,receipts:e,own:t,statements:r}){let s=new Map(r.flatMap(a=>gn(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({
...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:n.map(i),receipts:e.map(i)}}function $h(n){return oo.encode(re(ue(mt,fw),[sw,{...n,unused:0}]))}function gl(n){try{let e=oo.
decode(n.trim());if(e[0]===sw)return Be(fw,e.subarray(1));if(e[0]===5){let{lists:t,...r}=Be(g1,e.subarray(1));return{...r,record:nw(t),trails:[],unsaved:[]}}if(e[0]===4)return uw(Be(w1,e.subarray(1)));
if(e[0]===3)return Kh(Be(x1,e.subarray(1)));if(e[0]===2){let t=Be(b1,e.subarray(1));return Kh({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Be(v1,e.subarray(1)),r=t.chain.records.filter(
({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:r})),o=hw(t.cursors);return Kh({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is\
 not a saved group, or it is from another version")}function Kh(n){return uw({...n,own:n.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function uw(n){return{...n,left:hw(n.left),losses:y1,
record:{items:[],madeWay:0n},markers:[],trails:[],unsaved:[]}}function hw(n){return n.map(([e,t])=>[e,Sn(t)])}var dw=72,k1=E.deadlineS-60;function pw({homeHint:n},e){let t=[...n?[n]:[],...e.filter(({server:r})=>r!==n?.server)];return{heads:[],homes:t.slice(0,E.mandateHomes),statements:[]}}async function mw(n,e,t){
let{requester:r,reader:s,directory:o}=n,{value:i,hangUp:a}=await r.ask({kind:"Heads"},qc,{signal:z()});a();let{heads:c,receipts:l}=Ii(s.saved()),f=l.toSorted((g,y)=>(y.statement?.value.time??0)-(g.statement?.
value.time??0)),u=[...c,...f].filter(g=>g.tenure===t&&g.id!==pe),[h,d]=[[],new Set],p=E.mandateHeads*dw;for(let{stream:g,statement:y}of[{stream:o.group,statement:i.answer.statement},...u]){if(y?.value.
tenure!==t||d.has(g))continue;let[w,{length:k}]=[S1(y.value,r.time.guess()),re(ae(cn),y)];if(!(!w.includes(g)||k>p)){p-=k;for(let S of w)d.add(S);if(h.push(y)===E.mandateStatements)break}}let m=new Set(
h.flatMap(gn).map(({id:g})=>g));return{...e,statements:h,heads:u.filter(({id:g})=>!m.has(g)).slice(0,p/dw)}}function S1(n,e){let{heads:t,request:r,tenure:s,time:o}=n,i=r?t.map(({stream:c})=>({stream:c,
time:o})):[],a=xi(n).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+k1).map(({stream:c})=>c)}var wl=5e3,E1=1024;async function _i(n,e,t){try{return await t()}catch(r){if(r instanceof ne&&await Wh(n,e))return t();throw r}}async function Wh(n,e){let t=n.directory.chain?.current;return t?.server===
e.server&&yl(n,t.number,e,z())}async function ww(n,e,t){let r=i=>n.requester.learnTime(i),s=async i=>{await yl(n,e,t,i).catch(()=>!1)||await Gh(n,e,t,i)},o=i=>[r(i),s(i).then(()=>r(i))];await _i(n,t,()=>ft(
o,1/0,z()))}async function Gh(n,e,t,r){do await Nt(wl,r);while(!await yl(n,e,t,r))}async function yw(n){let{chain:e,card:t}=n.directory,[r,s]=e?.tenures.slice(-2)??[];!r||!s||!t||s.copied!==null||r.server===
s.server||n.directory.isServedAfter(r.number)||await yl(n,s.number,{...t.value.hint,web:t.value.web},z(),n.user.key.public)}async function yl(n,e,t,r,s=null){let{user:o,directory:i}=n,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await gw(n,o.links.to(a,l),{tenure:e-1,parcel:h,member:s},r);return d?.kind===
"Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<E1;h++){let d=await gw(n,Wt(n,t),{tenure:e,parcel:u,member:s},r);if(d?.kind==="Chain")return i.learn(d.value,t.server).tenures[e]?.
server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function gw(n,e,t,r){let s=await wn(n),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?n.
user.key.first:nn(n.user,s)).signed(b.delivery,o)};return(await ft(l=>[e.call(a,{signal:l}).catch(()=>null)],n.user.timeLimitMs+wl,r))?.first??null}function Se(n,e){return n<<e|n>>>32-e}function zh(n,e,t,r,s){let o=$u(n,e,!1);if(e&&(Sr(o,t)||Sr(o,r)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Sr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var xw=4194304,Gt=1/4194304,A1=1/4294967296;function bw(n,e){let t=0;for(let o=0;o<5;o++){let i=n[e+o]+t;t=Math.floor(i*Gt),n[e+o]=i-t*xw}let r=n[e+5]+t;t=Math.floor(r/1048576),n[e+5]=r-t*1048576;let s=n[e]+t*5;t=Math.floor(s*Gt),n[e]=s-t*xw;for(let o=1;o<
5;o++){let i=n[e+o]+t;t=i>>>22,n[e+o]=i&4194303}r=n[e+5]+t,t=r>>>20,n[e+5]=r&1048575,s=n[e]+t*5,t=s>>>22,n[e]=s&4194303,n[e+1]+=t}function O1(n){let e=n[6],t=n[7],r=n[8],s=n[9],o=n[10],i=n[11],a=20*t,
c=20*r,l=20*s,f=20*o,u=20*i;n[12]=e*e+t*u+r*f+s*l+o*c+i*a,n[13]=e*t+t*e+r*u+s*f+o*l+i*c,n[14]=e*r+t*t+r*e+s*u+o*f+i*l,n[15]=e*s+t*r+r*t+s*e+o*u+i*f,n[16]=e*o+t*s+r*r+s*t+o*e+i*u,n[17]=e*i+t*o+r*s+s*r+
o*t+i*e,bw(n,12)}function Vh(n,e,t){let r=n[0],s=n[1],o=n[2],i=n[3],a=n[4],c=n[5],l=n[6],f=n[7],u=n[8],h=n[9],d=n[10],p=n[11],m=n[12],g=n[13],y=n[14],w=n[15],k=n[16],S=n[17],M=20*f,T=20*u,C=20*h,j=20*
d,D=20*p,W=20*g,L=20*y,te=20*w,Z=20*k,U=20*S;for(let G=0;G<t;G+=8){let A=e[G],H=e[G+1],q=e[G+2],$=e[G+3],oe=e[G+4],le=e[G+5],ie=e[G+6],ke=e[G+7];r+=A&4194303,s+=(A>>>22|H<<10)&4194303,o+=(H>>>12|q<<20)&
4194303,i+=q>>>2&4194303,a+=(q>>>24|$<<8)&4194303,c+=$>>>14|262144;let Re=oe&4194303,nt=(oe>>>22|le<<10)&4194303,De=(le>>>12|ie<<20)&4194303,Oe=ie>>>2&4194303,at=(ie>>>24|ke<<8)&4194303,rt=ke>>>14|262144,
ct=r*m+s*U+o*Z+i*te+a*L+c*W+Re*l+nt*D+De*j+Oe*C+at*T+rt*M,$n=r*g+s*m+o*U+i*Z+a*te+c*L+Re*f+nt*l+De*D+Oe*j+at*C+rt*T,hr=r*y+s*g+o*m+i*U+a*Z+c*te+Re*u+nt*f+De*l+Oe*D+at*j+rt*C,$r=r*w+s*y+o*g+i*m+a*U+c*Z+
Re*h+nt*u+De*f+Oe*l+at*D+rt*j,Ls=r*k+s*w+o*y+i*g+a*m+c*U+Re*d+nt*h+De*u+Oe*f+at*l+rt*D,Is=r*S+s*k+o*w+i*y+a*g+c*m+Re*p+nt*d+De*h+Oe*u+at*f+rt*l,_s=ct*Gt|0,Bs=$n*Gt|0,Ns=hr*Gt|0,Hs=$r*Gt|0,Hf=Ls*Gt|0,Pf=Is*
Gt|0,Qi=(ct&4194303)+Pf*20,ea=($n&4194303)+_s,ta=(hr&4194303)+Bs,Wr=($r&4194303)+Ns,Ee=(Ls&4194303)+Hs,Ae=(Is&4194303)+Hf;r=(Qi&4194303)+(Ae>>>22)*20,s=(ea&4194303)+(Qi>>>22),o=(ta&4194303)+(ea>>>22),
i=(Wr&4194303)+(ta>>>22),a=(Ee&4194303)+(Wr>>>22),c=(Ae&4194303)+(Ee>>>22)}n[0]=r,n[1]=s,n[2]=o,n[3]=i,n[4]=a,n[5]=c}function xl(n,e,t,r,s,o=262144){let i=n[6],a=n[7],c=n[8],l=n[9],f=n[10],u=n[11],h=20*
a,d=20*c,p=20*l,m=20*f,g=20*u,y=n[0]+(e&4194303),w=n[1]+((e>>>22|t<<10)&4194303),k=n[2]+((t>>>12|r<<20)&4194303),S=n[3]+(r>>>2&4194303),M=n[4]+((r>>>24|s<<8)&4194303),T=n[5]+(s>>>14|o),C=y*i+w*g+k*m+S*
p+M*d+T*h,j=y*a+w*i+k*g+S*m+M*p+T*d,D=y*c+w*a+k*i+S*g+M*m+T*p,W=y*l+w*c+k*a+S*i+M*g+T*m,L=y*f+w*l+k*c+S*a+M*i+T*g,te=y*u+w*f+k*l+S*c+M*a+T*i,Z=C*Gt|0,U=j*Gt|0,G=D*Gt|0,A=W*Gt|0,H=L*Gt|0,q=te*Gt|0,$=(C&
4194303)+q*20,oe=(j&4194303)+Z,le=(D&4194303)+U,ie=(W&4194303)+G,ke=(L&4194303)+A,Re=(te&4194303)+H;n[0]=($&4194303)+(Re>>>22)*20,n[1]=(oe&4194303)+($>>>22),n[2]=(le&4194303)+(oe>>>22),n[3]=(ie&4194303)+
(le>>>22),n[4]=(ke&4194303)+(ie>>>22),n[5]=(Re&4194303)+(ke>>>22)}function Xh(n,e,t,r,s,o){e&=268435455,t&=268435452,r&=268435452,s&=268435452,n.fill(0,0,6),n[6]=e&4194303,n[7]=(e>>>22|t<<10)&4194303,
n[8]=(t>>>12|r<<20)&4194303,n[9]=r>>>2&4194303,n[10]=(r>>>24|s<<8)&4194303,n[11]=s>>>14,o&&O1(n)}function vw(n,e,t,r){bw(n,0);let s=n[0],o=n[1],i=n[2],a=n[3],c=n[4],l=n[5],f=s+5,u=f>>>22;f&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let y=-u,w=~y;s=s&w|f&y,o=o&w|h&y,i=i&w|d&y,a=a&w|p&y,c=c&
w|m&y,l=l&w|g&y;let k=0;for(let S=0;S<4;S++){k=(S===0?(s|o<<22)>>>0:S===1?(o>>>10|i<<12)>>>0:S===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[S]+Math.floor(k*A1);let T=k|0;t[r+S*4]=T,t[r+S*4+1]=T>>>
8,t[r+S*4+2]=T>>>16,t[r+S*4+3]=T>>>24}}function Bi(n,e,t,r,s,o=20){let i=n[0],a=n[1],c=n[2],l=n[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],y=e[7],w=s,k=t[0],S=t[1],M=t[2],T=i,C=a,j=c,D=l,W=f,L=u,te=h,Z=d,U=p,G=m,A=g,H=y,q=w,$=k,oe=S,
le=M;for(let ke=0;ke<o;ke+=2)T=T+W|0,q=Se(q^T,16),U=U+q|0,W=Se(W^U,12),T=T+W|0,q=Se(q^T,8),U=U+q|0,W=Se(W^U,7),C=C+L|0,$=Se($^C,16),G=G+$|0,L=Se(L^G,12),C=C+L|0,$=Se($^C,8),G=G+$|0,L=Se(L^G,7),j=j+te|
0,oe=Se(oe^j,16),A=A+oe|0,te=Se(te^A,12),j=j+te|0,oe=Se(oe^j,8),A=A+oe|0,te=Se(te^A,7),D=D+Z|0,le=Se(le^D,16),H=H+le|0,Z=Se(Z^H,12),D=D+Z|0,le=Se(le^D,8),H=H+le|0,Z=Se(Z^H,7),T=T+L|0,le=Se(le^T,16),A=
A+le|0,L=Se(L^A,12),T=T+L|0,le=Se(le^T,8),A=A+le|0,L=Se(L^A,7),C=C+te|0,q=Se(q^C,16),H=H+q|0,te=Se(te^H,12),C=C+te|0,q=Se(q^C,8),H=H+q|0,te=Se(te^H,7),j=j+Z|0,$=Se($^j,16),U=U+$|0,Z=Se(Z^U,12),j=j+Z|0,
$=Se($^j,8),U=U+$|0,Z=Se(Z^U,7),D=D+W|0,oe=Se(oe^D,16),G=G+oe|0,W=Se(W^G,12),D=D+W|0,oe=Se(oe^D,8),G=G+oe|0,W=Se(W^G,7);let ie=0;r[ie++]=i+T|0,r[ie++]=a+C|0,r[ie++]=c+j|0,r[ie++]=l+D|0,r[ie++]=f+W|0,r[ie++]=
u+L|0,r[ie++]=h+te|0,r[ie++]=d+Z|0,r[ie++]=p+U|0,r[ie++]=m+G|0,r[ie++]=g+A|0,r[ie++]=y+H|0,r[ie++]=w+q|0,r[ie++]=k+$|0,r[ie++]=S+oe|0,r[ie++]=M+le|0}var ir=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Ht=new Uint32Array(8),An=new Uint32Array(3),Nr=new Uint32Array(4),M1=Nr.subarray(1),Hr=new Uint8Array(64),Ge=new Uint32Array(Hr.buffer),
Cw=new Uint8Array(4096),kw=new Int32Array(Cw.buffer),ar=new Float64Array(18),Es=new Uint32Array(4),Yh=new Uint8Array(16);function pt(n,e){return n[e]|n[e+1]<<8|n[e+2]<<16|n[e+3]<<24}var R1=4294967294*64;function Sw(n){if(n>R1)throw new Error("arx: counter overflow")}function Ew(n,e,t){n.length!==32&&St(n,32,"arx key");for(let r=0;r<
8;r++)Ht[r]=pt(n,r*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let r=0;r<4;r++)Nr[r]=pt(e,r*4);Bi(ir,Ht,M1,Ge,Nr[0]),Ht[0]=Ge[0]-ir[0]|0,Ht[1]=Ge[1]-ir[1]|0,Ht[2]=
Ge[2]-ir[2]|0,Ht[3]=Ge[3]-ir[3]|0,Ht[4]=Ge[12]-Nr[0]|0,Ht[5]=Ge[13]-Nr[1]|0,Ht[6]=Ge[14]-Nr[2]|0,Ht[7]=Ge[15]-Nr[3]|0,An[0]=0,An[1]=pt(e,16),An[2]=pt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");An[0]=pt(e,0),An[1]=pt(e,4),An[2]=pt(e,8)}}function Aw(n,e){let t=n.length,r=t-t%64,s=1;if(r>0)if(In&&((n.byteOffset|e.byteOffset)&3)===0){let i=ti(n),a=ti(e),c=r/4;for(let l=0;l<
c;l+=16,s++){Bi(ir,Ht,An,Ge,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Ge[f]}}else for(let i=0;i<r;i+=64,s++){Bi(ir,Ht,An,Ge,s),In||ri(Ge);for(let a=0;a<64;a++)e[i+a]=n[i+a]^Hr[a]}let o=t-r;if(o>0){Bi(ir,Ht,
An,Ge,s),In||ri(Ge);for(let i=0;i<o;i++)e[r+i]=n[r+i]^Hr[i]}}function Ow(n){let e=n.length,t=0;if(e>=128&&In){let o=e-e%32;if((n.byteOffset&3)===0)Vh(ar,new Int32Array(n.buffer,n.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);Cw.set(n.subarray(t,t+i)),Vh(ar,kw,i>>>2),t+=i}kw.fill(0)}}let r=e-e%16;for(;t<r;t+=16)xl(ar,pt(n,t),pt(n,t+4),pt(n,t+8),pt(n,t+12));let s=e-r;if(s>0){Ge.fill(
0,0,4);for(let o=0;o<s;o++)Hr[o]=n[r+o];xl(ar,pt(Hr,0),pt(Hr,4),pt(Hr,8),pt(Hr,12))}}function Mw(n,e,t,r,s){let o=e?e.length:0,i=In&&(n.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Es[a]=pt(s,16+a*4)>>>
0;Xh(ar,pt(s,0),pt(s,4),pt(s,8),pt(s,12),i)}else Bi(ir,Ht,An,Ge,0),Es[0]=Ge[4],Es[1]=Ge[5],Es[2]=Ge[6],Es[3]=Ge[7],Xh(ar,Ge[0]|0,Ge[1]|0,Ge[2]|0,Ge[3]|0,i);o>0&&Ow(e),n.length>0&&Ow(n),xl(ar,o|0,Math.
floor(o/4294967296)|0,n.length|0,Math.floor(n.length/4294967296)|0),vw(ar,Es,t,r)}function Rw(n){Ht.fill(0),An.fill(0),Nr.fill(0),Ge.fill(0),ar.fill(0),Es.fill(0),n&&Yh.fill(0)}function Tw(n){return n===
void 0?void 0:St(n,void 0,"AAD").subarray(0,n.length)}function T1(n){return(e,t,r,...s)=>(si(s,!0),{encrypt(o,i){let a=Tw(r),c=o.length;Sw(c);let l=zh(c+16,i,e,t,a),f=l.subarray(0,c);try{Ew(e,t,n);let u=o;
return i&&Sr(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),Aw(u,f),Mw(f,a,l,c),l}finally{Rw(!1)}},decrypt(o,i){let a=Tw(r),c=o.length-16;Sw(c);let l=zh(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(Ew(e,t,n),Mw(f,a,Yh,0),!oc(u,Yh))throw new Error("invalid tag");let h=f;return i&&Sr(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),Aw(h,l),l}finally{Rw(!0)}}})}var Lw=ic({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},T1(!1));var C1="00".repeat(64),L1=ue(v,R(Fe));function vl(n){return{...n,entries:n.entries.slice(0,1)}}var bl=class{to;#e;#t;constructor(e,t=new Ct){this.to=e,this.#e=t.public;try{let r=es.utils.toMontgomerySecret(
ze(t.exportSeed()));this.#t=et(em.getSharedSecret(r,es.utils.toMontgomery(ze(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return vl(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),r=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:C1}}:c),s=re(L1,[b.submit({...e,entries:r}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=Lw(ze(o),new Uint8Array(12)).
encrypt(Vt(re(I,s.length),s));return{...e,entries:r,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var xo=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function Iw(n,{recovery:e,appointment:t,number:r,key:s,signature:o}){return[[n,b.appointment([n,e]),t],[e,b.certificate({user:n,number:r,key:s}),o]]}function _w({author:n,content:e,annex:{signer:t},signature:r},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?Iw(n,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?Iw(e.user,e.certificate):[]],c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??n,s,r],...a.
filter(c)]}var kl=n=>[`Owner ${n}`,`Moderator ${n}`];function Sl({author:n,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Ch(e)?`Eraser ${n}`:Zc(e)?`Owner ${n}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${n}`:null}function Hw(n,e){if(!e?.startsWith("Eraser"))return n.has(e);let t=r=>n.has(e.replace("Eraser",r));return t("Owner")||t("Moderator")&&n.has("Unguarded")}function Pw({author:n,content:e}){
if(e.kind==="Create")return e.history==="Full"?kl(n):[...kl(n),"Floor"];if(e.kind==="PassOwnership")return kl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:qt(e)?["Floor"]:[]}function Bw({
author:n,content:e}){let t=`Moderator ${n}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${n}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${n}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function I1(n,{joined:e,joined_at:t}){return Pw(n).includes("Floor")&&mm(n)<e&&n.deadline<=t+E.deadlineS}function Uw({group:n,
records:[e]},t){let r=e?.kind==="Genesis"?e.charter.value.salt:"";return ec(t===n?r:t)}function Nw(n,e,t,r){let[{group:s,records:o,tenures:i},a]=[n,e!==n.group&&!se(e)],c=Uw(n,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(kl));if(se(e))for(let p of r??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},y]=[p,Bw(p)];return y?y[1]===null||f.has(y[1]):g.kind==="Create"?a?Xn(s,p)===e:m===i[0]?.owner:Hw(f,Sl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=Bw(p),g=m?[m[0]]:Pw(p);x(g.length>0&&d(p),"Warrant");for(let w of g)f.add(w);let y=p.content.kind==="PassOwnership"?p.content.user:
Cn(p)??p.author;h||=f.has(`Owner ${y}`)&&[f,r].some(w=>w?.has(`Gone ${y}`))}return f}function _1(n,e,t){if(se(n)){let r=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return r<
0?t.length:r}return e?Math.max(0,t.findIndex(({content:r})=>r.kind==="Create")):0}function Dw(n,e,t,r,s){let[o,i]=[e!==n.group&&!se(e),Uw(n,e)],c=(!o||i!==null||t?.floor===0n?r:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[Sl(h)]:[]);if(t?.floor&&i==="Full"&&x(s.some(h=>I1(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=_1(e,o&&i!==null,s),f=l>0||se(e)?Nw(n,
n.group,s.slice(0,l)):void 0,u=Nw(n,e,s.slice(l),f);return x(c.every(h=>Hw(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?n.group:e,entry:h}))}function El({stream:n,index:e,id:t}){return{stream:n,position:e,id:t}}function*Jh(n,e){for(let t=0;t<e&&n.left>0;t++){let r=n.left>=2?n.number(2):Number.POSITIVE_INFINITY;if(r>n.left)return yield null;
yield n.take(r)}}function Fw(n){return n.kind!=="Withheld"&&n.changes[0]?.kind==="Settings"}function Zh({entry:n},e){x(n?.content.kind!=="Expire"||n.content.retention_s===e.retention_s,"Entry")}function Qh({
entry:n,index:e},{losses:t}){if(n?.content.kind!=="Missing")return;let r=t.find(s=>fe(s)+1n===e);x(r!==void 0&&n.content.ranges.every(({end:s})=>s<=r),"Entry")}var Pr=class{chain;signed=[];proofs=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,r,s=!1){x(r!=="Full"&&!this.isOwedASlot,"Skipped");let o=q0(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=r==="Heads"||s&&us(a)===us(i),l=a===i||c&&uo(a)>uo(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,r=E.slots){return this.linkEach(e,[...Jh(new an(t),r+1)],r)}linkEach(e,t,r){
x(t.length>=1&&t.length<=r,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Be(sp,i);x(!(this.isOwedASlot&&Fw(a)),"Skipped"),this.isOwedASlot=!1;let c=j0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:S})=>S==="Roster"),y=l.class!==
"Message"&&l.class!=="Purge"&&!Fw(a),w={stream:h,position:Me(u,d),index:d,id:p,header:l,settingsRoot:m,isSkippable:y,changesRoster:g};if(a.kind==="Withheld")return{...w,entry:null,purge:Me(u,0n)+a.purge};
let{content:k}=a.entry;if(k.kind==="Loss"){let S=u.copied!==null&&u.number>f.number;x(S&&k.first_lost===Me(f,d),"Tenure")}return this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(w,{entry:a.entry,purge:a.kind==="Full"?null:Me(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:r}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Mn&&e.version<=Fs,
"Malformed"),x(wm(s,e,t),"Entry"),r.kind==="Loss"&&r.owner&&x(t.stream===s&&r.owner.user===o[t.tenure]?.owner,"Entry"),x(!Qo(r)||e.author===o[t.tenure]?.key,"Author"),r.kind!=="Seal")return;let i=o[t.
tenure+1];x(r.position===t.position&&r.previous===t.previous,"Seal"),x(!i||r.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:r},s=!1){let[o,i]=[[],new an(t.slots)],a=D0(this.chain.group,
e,t.opening);for(let l of Jh(new an(r),1/0)){x(l,"Malformed");let f=Be(mu,l),u=Math.min(Number(f.positions.start-a.tree.size),E.slots+1),h=this.linkEach(a,[...Jh(i,u)],E.slots-o.length);o.push(...h.commits),
a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),E.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,r=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:r},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[r,...s]=this.span(e,t);return x(r&&s.length===0,"Shape"),r}justify(e,t,r,s){x(r.purges.length<=s.length,
"Shape");let o=r.purges.map(u=>this.single(e,u));ed(s,o);for(let u of[...s,...o])Qh(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&Zh(u,t);let[i,a]=[r.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,r,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of Dw(this.chain,
e,t,r,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:Ft(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,b.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,
t=this.signed.flatMap(({entry:r,digest:s})=>_w(r,s,e));return x(await Wa([...t,...this.proofs]),"Author"),k0}};function ed(n,e=[]){let t=new Map([...n,...e].map(r=>[r.index,r]));for(let r of n){if(r.purge===
null)continue;let s=t.get(r.purge-(r.position-r.index));x(s&&Kw(s,r),"Withheld")}}function qw(n){let e=({header:t,entry:r},s)=>{let o=n[s-1];return o&&Nc(o.header.messages,r)!==t.messages};return n.filter(
e).at(-1)}function jw(n){let e=n.filter(({header:t})=>t.class==="Purge");return n.map(t=>{let r=t.entry&&e.find(s=>Al(s,t));return r?{...t,entry:null,purge:r.position}:t})}function As({entry:n},e){return n?.
content.kind==="Add"?n.content.user===e?n.author:null:n?.content.kind==="Loss"?n.content.owner?.is_admitted&&n.content.owner.user===e?n.author:null:n?.author===e&&["Create","Join","Accept"].includes(n.
content.kind)?e:null}function Al(n,e){return e.header.class==="Message"&&Kw(n,e)}function Kw(n,e){let{entry:t}=n,{position:r,header:s}=e;if(!t||n.stream!==e.stream||n.index<=e.index)return!1;let{content:o}=t;
switch(o.kind){case"Retract":return o.position===r&&b.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=r&&r<a);case"Expire":return s.class!==
"Message"?!1:r<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=n.header.time;default:return!1}}function $w(n,e,{head:t,known:r,page:s}){let o=s&&B1(n,e,s),i=t??o;return i?[r&&{start:r.header.position,before:r.peaks,ids:[Et(r.header).id],closing:r.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function B1(n,e,t){try{let{commits:r,lastRun:s}=new Pr(n).walk(e,t),[o,i]=[s.tree.size,r.at(-1)?.header],a=r.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[l,f]=[c(s.tree),c(Ww(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(r){if(r instanceof _e)return null;throw r}}function Ww(n,e){return e.
reduce((t,r)=>t.push(r),n)}function Gw({header:n,peaks:e,start:t,before:r,ids:s,closing:o}){let[i,a]=[Pn.EMPTY.fill(n.position,e),Pn.EMPTY.fill(t,r)];return!a||i?.root()!==n.tree?!1:i.push(Et(n).id).descendsFrom(
Ww(a,s),o)}function Ol({header:n,start:e,ids:t},{stream:r,position:s,id:o}){return r===n.stream&&(t[Number(s-e)]??o)!==o}function zw(n){let e=Be(yr,n),t=Bn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[Dc(t,e.first),Dc(t,e.second)],
d=N1(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Me(p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let r=Dc(t,e.statement),{tenure:s}=r.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Ft(t.group,o,i);x(i.author===t.tenures[s]?.key&&Dt(i.author,c,i.signature),"Signa\
ture");let l=gn(r).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Me(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function td(n){return b.precedents(
n).slice(0,32)}function N1(n,e,t){if(t.kind==="OtherPast")return P1(n,e,t.past);if(t.kind!=="Rollback")return H1(n,e);let[{ask:r,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(n.signature)&&b.nonce(td(s)).startsWith(r.nonce)&&o===b.ask(r)&&i===n.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return gn(n).find(f=>c&&l(f))}function H1(n,e){
let t=gn(e);return gn(n).find(({stream:r,position:s,id:o})=>t.some(i=>i.stream===r&&i.position===s&&i.id!==o))}function P1(n,e,t){let r=Et(t.header),s=e.value.heads.some(o=>Un(o,r))&&Gw(t);return gn(n).
find(o=>s&&Ol(t,o))}var U1=4096,Ml=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Vw({entry:n,settingsRoot:e}){if(!(n?.content.kind!=="Set"||n.content.value.kind!=="History"))return{isFull:n.content.value.value==="Full",
rootAfter:e}}function Xw(n,e){return n&&e?e.isFull===(n===e.rootAfter):void 0}var Rl=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:r},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Ml(l?.retentionS,"Ent\
ry"),h=new Ml(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,y]=[m.entry?.content,Vw(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(Xw(d,y)),y&&h.set(y.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(r.retention_s),h.claim(r.full_since!==null)),m.index===o&&o>0n&&!se(t.stream)&&h.claim(s<o);let w=this.edges.get(m.id);u.claim(w?.retentionS),h.claim(w?.isFull),h.claim(Xw(d,w?.next))}this.edges.
size>=U1&&this.edges.clear();let p=Vw(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var nd=E.slots,rd=class{last=null;users=new Set;check({header:e,entry:t,position:r,id:s},o){let{last:i,users:a}=this;if(i&&r<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===nd)&&a.clear(),
this.last={position:r,id:s},!t))return;let[{author:c,content:l},f]=[t,Cn(t)],u=Sl(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},qn=class{entries=new xo;rights=new Map;deposed=new Map;settings=new Rl;check(e,t){
for(let r of t){this.checkOnce(e,r),this.checkRight(e,r);let s=this.deposed.get(r.stream)??new rd;this.deposed.set(r.stream,s),s.check(r,e.tenures[r.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:r,position:s}){if(t.tenure!==e.current.number||r&&Qo(r.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(nd)}checkRight(e,{header:t,entry:r,stream:s,id:o}){t.position===0n&&!se(s)&&!this.rights.has(s)&&
this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:Jf});let i=this.rights.get(s);if(i?.last===t.previous){if(r){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.
owner:void 0,l=r.author===e.tenures[t.tenure]?.key;x(D1(i,r,c)||l&&F1(i,r),"Entry"),j1(i,r)}i.last=o,i.roles.size>nd&&this.rights.delete(s)}}};function D1({roles:n,retentionS:e,rules:t},{author:r,content:s},o=r){
return s.kind==="Create"?r===o:s.kind==="Expire"?s.retention_s===e:lg(t,s,n.get(r)??"Member")?!1:Zc(s)?n.get(r)==="Owner":!q1(s)||n.has(r)}function F1({roles:n,rules:e},{content:t}){if(t.kind!=="PassO\
wnership")return!1;let r=e.heir?e.heir===t.user:n.size===0||n.has(t.user);return![...n.values()].includes("Owner")&&r}function q1(n){return n.kind==="Set"?n.value.kind!=="Key":n.kind==="Channel"?!0:["\
Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(n.kind)}function j1(n,e){let[{roles:t},{author:r,content:s},o]=[n,e,Cn(e)];if(n.rules=Jc(n.rules,e),o&&
t.delete(o),s.kind==="Create"&&t.set(r,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(r)&&t.set(r,"Moderator"),
s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(n.retentionS=
s.value.value)}var K1=4096,Tl=class{receipts=new _c;disputed=new Map;hindsight=new qn;proof=null;rollback=null;heads=new xo;record(e,t,r=[]){let{tenure:s}=t.value;for(let o of gn(t))this.note(e,o,s,t);for(let o of r)
this.note(e,El(o),s,null);this.heads.trim(K1)}receive(e){let{tenure:t}=e.value;for(let r of xi(e.value))this.receipts.receive(r,{...Et(r),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},r,{
stream:s,position:o,entry:i}){let a=r.statement??this.heads.get(`${s} ${r.position}`)?.statement;return!a||!i||r.stream!==s||r.position<=o?null:re(yr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,r){if(r.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,r.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[r.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?$w(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&Ol(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=Yw({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},r,s,o){if(o.kind==="Snapshot")for(let i of new Set(r.flatMap(
({statement:a})=>a??[])))this.rollback??=Yw({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new qn;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new qn,this.receipts.remove(e,r=>r.tenure===t);for(let[r,{signer:s}]of this.heads)r.startsWith(e)&&s===t&&this.heads.delete(r)}note({group:e,records:t},r,s,o){
let{stream:i,position:a,id:c}=r;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new je(p&&o?re(yr,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function Yw(n){let e=re(yr,n);try{return{evidence:e,
tenures:zw(e).tenures}}catch(t){if(t instanceof _e)return null;throw t}}function Jw(n){let e=n.filter(({statement:t})=>t).sort((t,r)=>Number(t.position-r.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var $1=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],Cl=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:r,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(r),c=a.base===Me(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return ng(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(r=>this.ofLanding(r));return tg.findLast(r=>t.includes(r))}isKept=e=>this.of(e)==="Kept";mayBeLost(e){let t=this.of(e);return e.status.
kind!=="Discarded"&&(t==="Lost"||t==="Doubtful")}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}isDue(e){return At(e)||!this.mayBeLost(e)?!1:e.status.kind==="Sent"||e.kind===
"Removal"&&!this.isJudged(e)}listed(e){let[{addressed:t},r]=[e,e.landings.at(-1)],s=e.isTold&&(e.isMoot||e.kind==="Removal"||this.isJudged(e)),o=e.isPlain||e.kind==="Message"&&this.sight.user.asksBeforeRepeating;
if(!t||!r||!o||s||!this.mayBeLost(e))return null;let{content:i}=t.entry;return i.kind==="PassOwnership"&&i.record&&i.user===this.sight.chain?.owner?null:{position:r.position,time:r.time,addressed:t,isCertain:this.
of(e)==="Lost"}}lost(){let e=({kind:r})=>+(r!=="Removal");return this.record.all().sort((r,s)=>e(r)-e(s)).flatMap(r=>this.listed(r)??[])}thwarted(){let e=new Map;for(let t of this.record.all().filter(
({kind:r,isMoot:s})=>r==="Removal"&&!s)){let[r,s]=[t.status.kind==="Refused"?t.status.refusal:t.status.kind,it(t)?.kind];(r==="NoSuchTarget"?s==="Kick":s&&$1.includes(r))&&this.mayBeLost(t)&&!e.get(t.
stream)?.push(t)&&e.set(t.stream,[t])}return e}at(e,t){return this.record.all().findLast(({landings:r})=>r.some(s=>s.stream===e&&s.position===t))}moved(e,t,r){if(!r.has(t))return this.at(e,t)?.landings.
find(s=>r.has(s.position))?.position}messagesIn(e,t,r){let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<r);return[...new Map(
o.map(i=>[i.position,i])).values()]}settle(){this.record.changeAll(t=>{let r=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return r!==void 0&&!(t.status.kind==="Sent"&&t.status.position===r.position)&&
Yc(t,r)});let e=this.lostCircles();this.record.changeAll(t=>{let r=e.get(t.stream);return!t.isPlain&&At(t)&&!!r&&{...En(t),stream:r,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().
filter(r=>!r.isPlain&&or(r))){let r=t.status.kind==="Sent"?t.stream:null;if(r||At(t))for(let{stream:s}of t.landings)s!==r&&e.set(s,r)}return e}};var Zw=2;function bo(n){return n==="DeadlinePassed"||n==="DeadlineTooFar"}var Ll=class n{user;directory;router;sealer;ledger=new Tl;losses=new Bc;record=new yo;fates=new Cl(this.record,this);time=new pl;receipted=()=>{};constructor(e,t,r){
this.user=e,this.directory=t,this.router=r}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new n(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+ho}isStale({entry:e}){return e.deadline<this.time.guess()+ho/2}async ask(e,t,{secret:r,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.sign(o(),d,this.deadline(),void 0,r?.());return{request:m,async verify(g,y){if(y.kind!==
"Verdicts"||y.value.value.verdicts[0]?.kind!=="Refused"){let S=await t(g,p,y);return{statement:S.statement,value:S}}let{statement:w,verdict:k}=Fc(g,p,y);if(x(k.kind==="Refused","Shape"),k.value==="Wro\
ngHome")throw new K(k.value);return{statement:w,refusal:Tn(k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.chain?.current.record;if(h&&"value"in f)return{...l,value:{...l.
value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!bo(f.refusal)||++c>Zw))throw new K(f.refusal)}}async submit(e,t,r=!1){return(await this.verdictsOn(e,t,r)).results}signEntry(e,t,r,s){let[{key:o},
{group:i},a]=[this.user,this.directory,this.deadline()],c=({status:u,...h})=>h.stream===e&&h.lastDeadline===a&&u.kind==="Refused"&&u.refusal==="WrongTurn",l=a+Number(t.kind==="Leave"&&this.record.all().
some(c)),f={...Uo,turn:r,signer:o.signerOf(t,e===i)};return Za(o,i,e,t,l,f,s??po(Mt(16),t,l))}async turnFor(e,t){let{statement:r}=await this.verdictsOn([this.signEntry(e,t,Zo)],{signal:z()},!1),[s]=r.
value.verdicts;return Sa(s)??(s?.kind==="Refused"?Tn(s.value):Zo)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?vl(e):(this.sealer?.to!==t&&(this.sealer=new bl(t)),this.
sealer.seal(e))}async verdictsOn(e,t,r){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:Mt(16),entries:e,home:f,sealed:null},h=d=>r&&d.kind===
"Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:r&&this.directory.isRelay(l)?this.seal(u):u},verify:(d,p)=>$0(d,h(p)?vl(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;
c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of i.statement.value.verdicts.entries()){let u=e[l];if(u?.entry.author!==this.userKey)continue;f.kind==="Refused"&&pg(this.record,u,Tn(f.value));
let h=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!h)continue;let d={position:Me(h,f.value.position),time:f.value.time,stream:u.stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.
tenure]??h]))Si(this.record,u,{...d,record:p},this.fates.isKept);this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:r,hangUp:s}=await this.exchange("l\
ive",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:l,verify:(u,h)=>(f(h)?Fc:
qc)(u,c,h)}});s();let[o]=r.answer.statement.value.verdicts,i=o?.kind==="Refused"?Tn(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:du(o,"WrongKey"),mayRead:!i};if(!bo(i)||t===Zw)throw new K(
i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:r}=this.sign(
{kind:"Open",joins:[],wants:[],tail:null,home:null,channels:[]},e,0);return{request:r,verify:(s,o)=>Fc(s,t,o)}}sign(e,t,r,s=this.user.key.credential,o=Mt(16)){let{key:i}=this.user,a=e.kind==="Open"?{...e,
home:this.homeToBring(e.joins,t)}:e,c=b.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.public,via:t,expires:r,operation:a,certificate:s};return{ask:l,request:{kind:"Ask",ask:i.signed(b.ask,
l),secret:o}}}homeToBring(e,t){let{homeHint:r}=this.user;return!t&&e.some(({entry:s})=>gm(s.content)===r?.server)?r:null}address(e){let{group:t,tenure:r,chain:s}=this.directory;return{group:t,tenure:r,
record:e?null:s?.tenures[r]?.record??null}}async exchange(e,t,r){let s=await this.router.exchange(e,t,(c,l)=>this.attempt(r(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.
value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},r,s){let{directory:o}=this,{tenure:i,
chain:a,breaks:c}=o,l=async d=>{let p=Ic(d);p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<
o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)return null;if(!g||p.kind==="Chain")throw new Ln;return{answer:await t(g,p),chain:g,breaks:c}};
if(!r)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&a.records.length<=E.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(r),request:e,time_left_ms:u,chain:h},accept:l}}};var W1={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Os=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${W1[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},od=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function _l(n,e,t){let{chain:r,homes:s}=await _i(n,e,()=>tn(n)),o=r.current.server===e.server&&t!=="NewT\
enure",i=r.current;if(o)await id(n,r,e);else{let a=pw(n.user,s),c=t==="MoveDespiteLoss"?a:await mw(n,a,r.current.number);i=await new Il(n,await _r(n,r),e).carryOut(c)}n.directory.expect(0,[e]);try{return await ww(
n,i.number,e),i}catch(a){throw o||a instanceof je?a:new rs(a)}finally{await G1(n,s)}}async function id(n,e,t){await new Il(n,e,t,pe).ask(null,z())}var Il=class{parts;chain;target;tenure;order;constructor(e,t,r,s=r.
server){this.parts=e,this.chain=t,this.target=r,this.tenure=t.tenures.length,this.order=nn(e.user,t).signed(b.order,{...ks(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),r=this.parts.directory.chain?.tenures[this.tenure];if(r?.server!==this.target.server)throw t??new K("StaleChain");if(r.copied!==null)throw new K("StaleChain");return r}async ask(e,t,r=()=>{}){
let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new K("StaleChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.
ask(c,Bg,{signal:t,kind:"Direct",troubled:r});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new Os(u.value);return u.value}async attempt(e){let{parts:t,chain:r,target:s,tenure:o}=this,i=await this.
ask(null,z());if(s.server===r.current.server)return this.outcomeOf(i,z());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await ft(l=>[this.outcomeOf(i,l),Gh(t,o,s,l)],1/0,z())}catch(c){
if(t.directory.tenure>=o||!sd(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Os&&c.outcome.kind==="Declined"){if(Qe(a,"Full"))throw new Os({kind:"NoRoom"});if(!(a instanceof Ue))throw new Os(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:r,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=nn(r.user,s).signed(b.mandate,i);return dt(Wt(r,o),{kind:"\
Mandate",value:a},"Done",r.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ft(r=>[this.keepAsking(e,r)],1/0,t)}catch(r){throw sd(r)||r instanceof je?r:new od(r)}}keepAsking(e,t){
let r=null,s=()=>(r??=this.ask(null,t).finally(()=>{r=null}),r);return new Promise((o,i)=>{let a=()=>{s().catch(l=>sd(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof ne)return s();
throw l})})().catch(i)})}};function sd(n){return n instanceof Os||n instanceof K&&!bo(n.refusal)}async function G1(n,e){let[{user:t,directory:r},s]=[n,await wn(n)];if(s.owner!==t.key.public)return;let o=[
...r.sourceLinks(),...e.map(c=>Wt(n,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=nn(t,s).signed(b.endorsement,{server:c,group:s.
group,chain:r.known});return en(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),wl,z())});await Promise.all(a)}var z1=12e3;async function Bl(n,e,t=V1(n,e)){e&&n.directory.expect(0,[e]);try{return await(e?_i(n,e,()=>Hi(n)):Hi(n))}catch{let r=e?Wt(n,e):cl(n);return Ni(n,r,await Ir(n,r).catch(()=>wn(n)),t)}}function V1({
directory:n},e){let t=n.hints.find(r=>r.server===n.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function Ni(n,e,t,r,s=t){let{user:o,directory:i}=n,a=nn(o,t).signed(
b.lossOrder,X1(t,e.server,s)),[c,l]=[{skipped:0,records:t.records,card:null},ll(o,b.lossOrder(a.value))],f={kind:"Reopen",chain:c,order:a,cosignature:l,choice:r},u={kind:"Chain",group:t.group,known:t.
records.length,last:null};await dt(e,u,"Chain",o.timeLimitMs).catch(()=>{});let{value:h}=await dt(e,f,"Chain",o.timeLimitMs+z1).catch(m=>{throw Qe(m,"Stopped")?new Kt:m}),d=t.rival(h)?.chain;if(d&&t.contest(
d)!=="Wins"&&!a.value.overrules)return Ni(n,e,t,r,d);let p=i.learn(h,e.server);if(p.last===t.last)throw new Ue({kind:"NotAllowed"});return p.current.copied!==null&&!t.has(p.current.record)?Hi(n):Ni(n,
e,p,r)}function X1(n,e,t){let[r,s]=[n.partsFrom(t),ui(n,e)];if(r===null)return s;let o=re(R(gt),n.records.slice(r));return{...s,after:t.lastStrong,overrules:{shared:r,records:o,owner:n.owner,...n.provisions}}}
async function Hi(n){return await n.requester.learnTime(z()),(await wn(n)).current}async function Qw(n,e){let t=vs(n.user,(await tn(n)).chain);if(t.provisions.has_standing_order===e)return;if((await Ss(
n,await _r(n,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new K("StaleChain")}var Y1=3,Nl=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,r=await dt(e,{
kind:"Compare",group:t,chain:null},"Branches",wi),s=Bn.verify(t,r.chain.records);for(let o of[s,...r.rivals.map(({records:i})=>Bn.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[r.chain,...r.rivals]){let i=o.card&&kc(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,r=new Set(this.reached.map(s=>s.server));for(let s=0;s<
Y1;s++){let o=[...this.servers.values()].map(c=>Wt(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!r.has(c)&&r.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function ey(n){let e=new Nl(n);return await e.askAll(),e.chains.map((t,r,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>fh(t,o))}))}async function ty(n,e){
n.directory.expect(0,[e]);let[t,r]=[new Nl(n),Wt(n,e)],s=await t.ask(r);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>h0(
i,a))?await J1(n,r,i,o):bi(n,{skipped:0,records:i.records,card:null},!1),await Oi(n,t.reached),Hi(n)}async function J1(n,e,t,r){let[{user:s},{group:o}]=[n,ks(t)],i={...ui(t,e.server),settles:m0(t,r)},
{owner:a,owner_key:c}=lh(i,t),l=r.find(y=>y.owner===a&&y.provisions.owner_key===c)??t,[f,u]=[nn(s,l).signed(b.lossOrder,i),ll(s,b.lossOrder(i))],h={skipped:0,records:t.records,card:null},d={kind:"Kept",
rival_loss:Math.max(0,...r.map(y=>y.current.loss))},p={kind:"Reopen",chain:h,order:f,cosignature:u,choice:d},{value:m}=await dt(e,p,"Chain",s.timeLimitMs),g=Bn.verify(o,m.records);if(g.last===t.last)throw new Ue(
{kind:"NotAllowed"});if(!nr(g.records).includes(b.lossOrder(i)))throw new K("StaleChain");bi(n,m,!0)}var Z1=1e3;async function ry(n,e){let[{user:t,directory:r},{chain:s,homes:o},i]=[n,await tn(n),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(vs(t,s).provisions.standby===i&&a){e&&r.
expect(0,[e]);return}let c=await _r(n,s),l=await Ss(n,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(r.card&&await id(n,c,r.card.value.hint),e))throw new Ue({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new K("StaleChain");e&&r.expect(0,[e])}async function sy(n,e){let{user:t}=n,{group:r,records:s,provisions:o}=vs(t,await wn(n));if(!o.standby)return null;let i=e?.server===o.standby?e:await iy(
n,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:r,chain:a}),l=Ng(t,b.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:wo()};return{
server:i,lagS:(await dt(Wt(n,i),f,"Lag",t.timeLimitMs)).value}}async function oy(n,e){let{user:t,directory:r}=n,s=e??await iy(n,ny(await wn(n)));r.expect(0,[s]);let[o,i]=[Wt(n,s),r.chain],a=i?.owner===
t.key.public&&ny(i)===s.server,c=vs(t,a?i:await Ir(n,o));if(c.provisions.standby===s.server)return Ni(n,o,c,{kind:"Rescue"});if(c.current.server===s.server)return Bl(n,s,{kind:"Rescue"});throw new K("\
NoSuchTarget")}function ny({provisions:n,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return n.standby??
(e.copied!==null&&s?e.server:null)}async function iy(n,e){if(!e)throw new K("NoSuchTarget");let t=f=>f.server===e,r=async()=>(await tn(n)).homes.find(t)??Promise.reject(new K("StaleChain")),{directory:s}=n,
[o,...i]=s.savedHints.filter(t);if(!o)return r();let a={kind:"Chain",group:s.group,...s.held},l=await ft(f=>{let u=async d=>await Wt(n,d).call(a,{signal:f})&&d,h=d=>Nt(Z1,f).then(async()=>u(d??await r()));
return[Promise.any([u(o),...[...i,null].map(h)]).catch(()=>null)]},wi,z())??o;return s.expect(0,[l]),l}var Hl=class extends hl{handOff(e){return _l(this.parts,e,"NewTenure")}moveTo(e){return _l(this.parts,e,"Move")}moveDespiteLoss(e){return _l(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return Wh(
this.parts,e)}async passOwnership(e,t){let r=async()=>{let o=e===this.id?await _r(this.parts,(await tn(this.parts)).chain):null,i=o&&nn(this.parts.user,o).signed(b.ownerChange,{...ks(o),owner:t});return{
kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,r());return e===this.id&&await tn(this.parts).catch(()=>null)&&await Oi(this.parts),s}protectOwnership(){return Mi(this.parts)}setStandby(e){
return ry(this.parts,e)}standby(e){return sy(this.parts,e)}rescue(e){return oy(this.parts,e)}reopen(e){return Bl(this.parts,e)}branches(){return ey(this.parts)}settle(e){return ty(this.parts,e)}setStandingOrder(e){
return Qw(this.parts,e)}};var Pl="ff".repeat(32);function Pi(n){return BigInt(`0x${n}`)}function ay(n){return n===Pl?null:(Pi(n)+1n).toString(16).padStart(64,"0")}function Ur(n,e,t,r,s=o=>o){let i=(Array.isArray(r)?r.map(h=>({
first:h,last:h})):[r]).map(({first:h,last:d})=>[Pi(h),Pi(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=b.mapLeaf(n),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return pe;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let y=Pi(b.mapPath(m.key));return y<h||y>d?null:(a(g,y,y).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let y=(h+d)/2n,w=u(h,y,g),k=w&&u(y+1n,d,g);return w&&k&&b.mapBranch([w,k])}}}return u(0n,Pi(Pl),i)===t&&f===e.length?l:null}function ly(n,e,t,r){let{operation:s}=e;x(r.kind==="Listing"&&s.kind==="List","Shape");let o=Dn(n,b.ask(e),r.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=r,u=Et(a);x(i.length===1&&
Un(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let h={first:s.from,last:l},d=f.kind==="Roster"?cy(Ur(Rn,f.value,c.roster,h,ns)):f.kind==="Bans"?Ur(_,
f.value,c.bans,h):f.kind==="Invites"?Ur(ia,f.value,c.invites,h):cy(Ur(ca,f.value,c.channels,h,um));return x(d&&(t!=="Channels"||d.every(([p])=>se(p))),"Rows"),x(d.length>0||l===Pl,"Range"),{statement:o,
head:u,rows:d,next:ay(l)}}function cy(n){return n?.every(([,e])=>kr(e.naming))?n:null}function fy(n,e,t){let[{operation:r},{statement:s,verdict:o}]=[e,Rr(n,e,t)];x(r.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??r.after)&&tt(l,E.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[E.offers-1]?.circle??null}}function uy({deadline:n},e){return n>e.deadline+E.deadlineS}function hy(n,e,t){x(t.kind==="Verdicts","Shape");let r=Dn(n,b.ask(e),t.value),{heads:s,verdicts:o}=r.value,[{operation:i},[a]]=[e,o];x(s.length===
0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&Xn(n.group,f)===c?{statement:r,seal:null,creation:f}:(x(
f.content.kind==="Seal"&&f.author===n.tenures[l]?.key,"Seal"),x(Dt(f.author,Ft(n.group,c,f),f.signature),"Seal"),{statement:r,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function dy({group:n,operation:e},t){let r=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return r.every(o=>o===n);let s=new Set(e.channels.map(([o])=>o));return r.every(o=>!se(o)||s.has(o))}function py(n,e,{
settings:t,below_floor:r}){let[{joined:s},{citation:o},i]=[n.member,e.roots,Ps(e.stream)];x(n.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),x(o>0n&&o<=n.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(r){let{commit:c,roots:l}=r,f=i==="SinceJoin"&&b.state(l)===c.header.state&&l.citation<=s;x(f&&Pc(Et(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...n.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function ad(n,e){let{members:t}=n.roots,r=n.tree.size-uo(n.messages)-t;return{head:yi(n),settings:e,members:t,edits:r<0n?0n:r,tip:n}}function Ui(n){return n.kind==="Read"?n.value:n.kind==="Members"?n.
want:null}async function Di(n,e,t,r,s){let{operation:o}=e,i=Ui(o);x(r.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Dn(n,b.ask(e),r.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=a.value.verdicts.slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).
map(L=>[L.stream,L]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(L=>(x(L.kind==="Joined"||L.kind==="Refused","Shape"),L.kind==="Refused"?Tn(L.value):null));x(new Set(c.map(L=>L.stream)).size===
c.length&&r.streams.length===c.length,"Shape"),p?x((c[0]?.stream??n.group)===n.group,"Shape"):x(i&&c.length===(se(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),x(dy(e,c),"Shape");let y=new Pr(n),w=0,
k,S=(L,te,Z)=>{let{tip:U,commits:G}=n2(n,y,L,te,Z);x(Ya(L.settings)===U.roots.settings&&kr(...L.settings.namings),"Settings");let A=new vr(L.settings.losses,Me(n.current,0n));x(A.fits(U.tree.size),"Se\
ttings");let H=se(U.stream)?k:void 0,q=H?py(H,U,L):r2(e.user,U,L);return k??={tip:U,member:q},{tip:U,commits:G,numbering:A,member:q,admission:(H?.member??q).joined}},M=p?r.streams:r.streams.slice(0,1);
!p&&r.streams[1]&&S(r.streams[1],c[1],!1);let T=M.map((L,te)=>{let Z=c[te],U=Z&&m.get(Z.stream),G=U!==void 0&&Og(U.window),{tip:A,commits:H,numbering:q,member:$,admission:oe}=S(L,Z,G),ie=o.kind==="Mem\
bers"&&!se(A.stream)?o.users.map(ct=>b.mapPath(ct)):null,ke=ie?Ur(Rn,L.membership,A.roots.roster,ie,ns):[];x(ke?.every(([,ct])=>kr(ct.naming)),"Rows");let Re=d.get(A.stream);x(Re===void 0||$.floor<=Re&&
Re<$.joined,"Membership");let De=p&&(A.stream===n.group||(U?.known??null)!==null)?o2(n,y,A,L):null;i2(A,$,L,t.get(A.stream));let Oe=H??(L.page?y.span(A,L.page.span,L.page.skips,G):[]),at=[...Oe],rt=L.
page?y.justify(A,L.settings,L.page,Oe):[];new qn().checkPage(n,{state:{tip:A,settings:L.settings},storedMember:$,page:Oe});for(let ct of Oe)s2(n,ct,e.user,$,L.settings),x(ct.position===q.position(ct.index),
"Seal");return(L.page||w<E.pagesWeight)&&a2(Oe,U?.window??Rt(0),$.floor,A.tree.size),y.warrant(A.stream,$,[...Oe,...rt],L.warrants),L.page&&(w+=t2(L.page)),{tip:A,settings:L.settings,member:$,rows:ke??
[],numbering:q,seal:De,page:Oe,sent:at,admission:oe}});x(Q1(r.streams.map((L,te)=>T[te]?.sent??[]))===f,"Pages");let C=T[0]?.page.at(-1);C&&s?.(C.position+1n);let j=await y.finish(),D=T.map(({tip:L,settings:te,
member:Z,rows:U,numbering:G,seal:A,page:H,admission:q})=>({state:ad(L,te),member:fo(Z,G),storedMember:Z,rows:U.map(([$,oe])=>[$,fo(oe,G)]),numbering:G,firstJoined:G.position(d.get(L.stream)??(se(L.stream)?
L.tree.size:Z.joined)),admission:q,seal:A&&j(A),page:H.map($=>j(e2($,G)))})),W=D.length===Vr;return{statement:a,refusals:g,streams:D,mayOmitCircles:W,disputed:[]}}function my(n,e){let t=n.streams.filter(
e).map(({state:r})=>r.head.stream);return{...n,streams:n.streams.filter(r=>!e(r)),disputed:t}}function Q1(n){let e=n.map(t=>{let r=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),fe(o)]]),s=t.flatMap(
({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:r,skipped:s}:null});return e.some(Boolean)?b.pages(e):null}function e2(n,e){
return n.purge===null?n:{...n,purge:e.position(fe(n.purge))}}function t2({span:n,skips:e,purges:t}){return[n,...t].reduce((r,{slots:s})=>r+s.length+1536,e.length)}function n2(n,e,t,r,s){let o=a=>{x(a&&
Un(Et(a),r),"Head"),x(hs(a)===n.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;return o(a),{tip:Eh(n.group,a,Pn.EMPTY.fill(a.position,c),l)}}x(r&&t.page?.span.closing.length===
0,"Head");let i=e.walk(r.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function r2(n,{roots:e,tree:t},{settings:r,membership:s}){let o=b.mapPath(n),i=Ur(Rn,s,e.roster,{first:o,last:o},ns)?.[0]?.[1];
x(i&&kr(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=r.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function s2(n,e,t,r,{seal:s}){let[{index:o,header:i},a,
c]=[e,e.entry?.content,n.current.number];if(!se(i.stream)){if(o===r.joined)x(i.time===r.joined_at&&As(e,t),"Membership");else if(o===r.floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;
x((a?.kind==="Create"?a.history:h)==="Full","Membership")}}let l=e.position>=Me(n.current,0n),[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===hs(i)>=c,"Seal")}function o2(n,e,t,{seal:r,settings:s}){
let o=n.current.number;if(!r)return x(s.seal===null&&(t.stream!==n.group||o===0||n.current.copied!==null),"Seal"),null;let i=e.single(t,r),{header:a}=i;return x(a.class==="Seal"&&hs(a)===o&&a.position===
s.seal,"Seal"),i}function i2(n,e,{known:t},r){r&&(x(r.position<n.tree.size,"Rollback"),!(r.position<e.floor||Un(yi(n),r))&&x(t&&Pc(r,t,n),"Fork"))}function a2(n,e,t,r){let{start:s,end:o}=ys(e,t,r),[i,
a]=[n[0]?.index,n.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(Ei(e)||a-i+1n===BigInt(n.length),"Skipped"),x(s<=i&&a<o,"Range"),x(ws(e)?i===s:a===o-1n,"Range"),x(n.filter(({header:c})=>c.
class==="Message").length<=e.count,"Range")}async function cd(n,e,t,r){let[{head:s},{joined:o}]=[n.state,n.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(n.page),s],l=a&&As(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:y,
streams:w}=await Di(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(w[0]?.page??[]):void 0,S=k&&As(k,m.user);return x(S!==null,"Membership"),{statement:y,admitter:S}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:r});if(d(),!h.answer.admitter)throw new K("NoAccess");return h.answer.admitter}var c2=1e3;async function*gy(n,[e,t],r,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(r.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
c2)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let y=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},w=n(y,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return w.catch(()=>{}),{start:f,take(){return p(),w.then(k=>({view:k,ahead:d}))}}};r.addEventListener("abort",c);try{for(let f=e,u;f<i;){r.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=Xe(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{r.removeEventListener(
"abort",c),c()}}function ld(n){return n instanceof _e&&["Rollback","Fork"].includes(n.failure)}function wy(n,e){return n instanceof ne&&Jt(n.errors).some(t=>t instanceof _e&&t.failure===e)}function fd(n){return n instanceof
je||n instanceof ne&&Jt(n.errors).some(ld)}var Fi=class extends Error{};async function yy(n,{readAt:e,sealOf:t,endOf:r}){let{state:s,storedMember:o,page:i}=await e(n.position);if(n.position<o.floor||i.
some(({id:d})=>d===n.id))return null;let a=async d=>(await e(d)).page.find(({index:p})=>p===d),[c,l]=[o.floor,s.head.position];for(;c<l;){let d=(c+l)/2n,p=await a(d);if(!p)return null;hs(p.header)>n.tenure?
l=d:c=d+1n}if(c===o.floor){let{seal:d,creation:p}=await t(n.tenure),m=p&&(await r(n.tenure)).seal?.entry;if(p&&m&&uy(p,m))return{stream:n.stream,position:0n,entry:null};if(!d||d.position>=o.floor)throw new Fi;
return d}let f=await a(c);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==n.tenure||(await a(c-1n))?.id!==f.header.previous)return null;let u={stream:f.stream,position:c,entry:f.entry};if(n.position>
c)return u;let h=await a(n.position);return h&&h.id!==n.id?u:null}function xy({value:n,signature:e}){let t=vu(n.heads).slice(0,-1),r=new Map(n.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=r.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??pe),a=[...n.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...n,heads:n.heads.slice(o,o+1),verdicts:a},signature:e}}}var l2=3,f2=2*Vr;function by(n){let e=n.hidden().map(t=>t.filter(({isOwn:r})=>!r));u2(n,e.filter(t=>t.length>0))}function vy(n,e){let t=new Map;for(let r of n.hidden().flat()){let s=r.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Lt(o,b.statement,s)?xy(s):null)}r.statement=t.get(s)?.(r)??s}}}function u2(n,e){let t=e.reduce((s,o)=>s+o.length,
0),r=l2*Math.max(e.length,f2);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=r||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=n.floor(i.stream);h2(n,
o),n.add({stream:i.stream,position:i.position,id:pe,tenure:a}),n.setFloor(i.stream,c),t-=o.length-1}}function h2(n,e){let t=new Set(e);e[0]&&n.remove(e[0].stream,r=>t.has(r))}var vo=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,r=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=r?this.
failure:null],c=a?r+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ft(l,c,t))throw a?.error;s=!0}return s}run(e){let t=r=>{this.running=null,r instanceof
ne?this.failure={at:performance.now(),error:r}:r===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var d2=1e3,ud=Rt(0),ky={joins:[],tail:null,expected:[],windowOf:()=>ud},Ul=class n{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=E.
slots;constructor(e,t=new go){this.requester=e,this.cursors=t,this.checks=new vo(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,r]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=r.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...r].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:r,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:r}=Ii(e);for(let s of t)
this.hold(s);for(let s of r)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:r},s]=[Ii(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...r].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,r=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||r.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:r}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),r.add(s)),r.remove(e,o=>o.position<t&&!this.lasts(o)),t===sr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}r.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:r,tail:s},o){let i=[...this.channels].sort().map(l=>[l,s??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].filter(l=>!se(l)),c=()=>[
...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:r,wants:c(),tail:s,home:null,channels:i}),o)}async open(e,t){let{disputed:r}=this.requester.ledger;for(let[
s,o]=[new Set(r.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...r.keys()].filter(c=>!s.has(c));if(a.length===0||!fd(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,r=[]){
let s=await this.snapshotOf(e,t);wg(this.requester.record,s.value.chain.group,s.value.answer);let{answer:o,breaks:i}=s.value,[a]=o.streams,c=e.joins.some(({stream:l},f)=>l===a?.state.head.stream&&!o.refusals[f]);
a&&c&&i===this.requester.breaks&&(this.ownJoin=a.admission);for(let l of o.streams){let{stream:f}=l.state.head;try{this.has(f)||await this.admit(l,i,o.statement,t.signal),await this.checkReceipts(l,t.
signal);let u=e.windowOf(f);(ws(u)||se(f))&&await this.checkFloor(l,i,u,t.signal)}catch(u){if(s.hangUp(),!qi(u)||r.includes(f)&&i===this.requester.breaks)throw u;return this.confirmed(e,t,[...r,f])}}return s}async admit(e,t,r,s){
let{head:o}=e.state,i=await cd(e,t,this.requester,s);if(t!==this.requester.breaks)throw new K("NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:r.value.tenure,statement:r},
void 0,e.page)}async probe(e){let{value:t,hangUp:r}=await this.open(ky,{signal:e});return r(),t.answer}async read(e,t,r,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<
3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,Ih(t,f=>c.index(f)),r,{isGap:s,...o});if(i.every(f=>l.numbering.index(f)===c.index(f)))return l}throw new ne([new Ze("the gro\
up's authority",new _e("Settings"))])}async readIndexes(e,t,r,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,r,s);try{return await this.checkReceipts(i,r),await this.checkFloor(i,o,t,r),i}catch(a){
if(!qi(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,r,s)}}async checkFloor(e,t,r,s){let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];if(se(o)){a>ys(r,0n,
i+1n).start&&await this.checkAdmission(e,t,s);return}r.kind==="MessagesBefore"&&e.page.length>0||a<=ys(r,0n,i+1n).start||this.admitted.get(o)===c||(await cd(e,t,this.requester,s),t===this.requester.breaks&&
this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},r,s){if(this.ownJoin===t)return;if((await this.readPage(e.tip.group,{kind:"From",start:t,count:1},s)).admission!==t||r!==this.requester.
breaks)throw new K("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,r){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,sr).length<_0?null:s.oldestWindow(e,i,sr)};
try{return await this.readReceipts(e,sr,o,t,r)}catch(i){if(!qi(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(ky,{signal:t})).hangUp(),await this.readReceipts(e,sr,o,t,
r),!0}}checkReceipts({state:{head:e},storedMember:t},r){return this.checkReceiptsIn(e.stream,t.floor,e.position,r)}async checkReceiptsIn(e,t,r,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(
e,Xe(o.floor(e),t),r);await this.readReceipts(e,t,i,s)}readReceipts(e,t,r,s,o){let i=c=>async l=>{let{floor:f}=(await this.readPage(e,c,l)).storedMember;if(this.requester.ledger.receipts.within(e,t,f).
length>0)throw new K("NoAccess")},a=()=>{let c=r();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,r,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=l=>{
a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.snapshot(l,{...s,signal:r,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.
timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,E.slots)),f.answer.streams[0]}catch(l){let f=Math.floor(a/E.bodyBytes);if(!(l instanceof ne)||f===0||o<=1)throw l;return this.pageSlotsMax=Math.ceil(Math.
min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},r,s)}}pages(e,t,r,s,{isGap:o=!1,ofMessages:i=!1}={}){return gy((c,l,f)=>this.read(e,c,l,o,f),[t,r],s,{isGap:o,ofMessages:i})}async members(e,t,r){
let s=new Map;for(let o=0;o<t.length;o+=E.namedUsers){let i=t.slice(o,o+E.namedUsers),a=()=>({kind:"Members",want:this.want(e,ud),users:i}),{value:c,hangUp:l}=await this.snapshot(a,{signal:r});l();let f=c.
answer.streams[0];await this.checkReceipts(f,r);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,r){let s=pe;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:d2},[i,{breaks:a}]=[this.
heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let y=ly(p,m,t,g);return a===this.requester.breaks&&Sy(c,[y.head]),y},{value:f,hangUp:u}=await this.requester.
ask(o,l,{signal:r}).catch(p=>this.yieldToSeals(p,r,e));u(),this.checkUndisputed(e);let h={...f.answer.head,tenure:f.chain.current.number,statement:f.answer.statement};h.id!==this.heads.get(e)?.id&&this.
requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,r);let d=this.requester.losses.numbering(e);d.base!==Me(f.chain.current,0n)&&({numbering:d}=await this.read(e,ud,
r)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:d},s=f.answer.next)}}async*offers(e){let t=pe;for(;t!==null;){let{value:r,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},
fy,{signal:e});s(),yield*r.answer.offers,t=r.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,r){let{chain:s,ledger:o}=this.requester;if(!s||
!fd(e))throw e;r&&this.checkUndisputed(r),wy(e,"Fork")&&await this.seekProof(t);let i=new n(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&!o.disputed.has(h),c=[...this.heads.values(),
...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof je?[e]:[],f=h=>async d=>{let{value:p,hangUp:m}=await this.requester.ask({kind:"Seal",stream:h,tenure:d},hy,
{signal:t});return m(),p.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(h,{kind:"From",start:m,count:1},t),sealOf:f(h),endOf:f(s.group)},p=0n;try{for(let m of c.filter(
g=>g.stream===h)){p=m.position;let g=await yy(m,d);if(!g)continue;let y=c.map(w=>w.tenure===m.tenure?o.beyondSeal(s,w,g):null);l.push(new je(y.find(Boolean)??null)),this.giveUp(m,Xe(m.position,g.position),
i.heads.get(h));break}}catch(m){if(qi(m))continue;if(m instanceof Fi){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===0)throw m;break}}throw r&&l.length===0&&this.checkUndisputed(r),o.proof?.tenures.
every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new je(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new je(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,r=my(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())r.disputed.includes(s)||t.delete(s);for(let s of r.disputed)this.hide(
s,sr);return r}async seekProof(e){let{requester:t,heads:r}=this,s=async(o,i,a)=>{let c=await Di(o,i,new Map,a);return t.ledger.keepProof(o,r,a),c};for(let{stream:o,position:i,statement:a}of[...r.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!qi(l))return}}}giveUp({
stream:e,tenure:t},r,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(r)),this.
rewinds++}crossLoss(e,t){let{ledger:r,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...r.receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,r])l.clear();this.ownJoin=null;
let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(
l,Me(i,0n))}snapshot(e,t){let r=e(),s=Ui(r)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,{linked:t,turn:r,...s}){let{ledger:o}=this.requester,{receipts:i}=o,
a=({stream:C})=>!o.disputed.has(C),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,C])=>a(C))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),
d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,m=()=>{let C=Jw([...f.values(),...u].filter(({stream:L})=>L===(Ui(l)?.stream??L))),j=[...new Set(C.flatMap(
({statement:L})=>L?.signature??[]))],D={salt:Mt(16),signatures:j},W=td(D);return p.set(b.nonce(W).slice(0,32),{named:C,precedents:D}),W},g=new WeakMap,y=async(C,j,D)=>{try{let W=await Di(C,j,f,D,t);return Sy(
u,W.statement.value.heads),g.set(W,D),W}catch(W){if(!ld(W))throw W;o.keepProof(C,f,D);let L=p.get(j.nonce);throw L&&o.keepRollback(C,L.named,{ask:j,precedents:L.precedents},D),W}},w=await this.requester.
ask(d,y,{...s,secret:m}).finally(()=>r),{chain:k}=w.value;if(k.current.record!==this.requester.chain?.current.record)return w.hangUp(),this.continuation(e,s);let S=l.kind==="Open"?this.withoutDisputed(
w.value.answer):w.value.answer,{statement:M}=S;try{let C=Ui(l);C&&this.checkUndisputed(C.stream);let j=S.streams.flatMap(({page:D})=>D);o.record(k,M,j);for(let D of S.streams)o.hindsight.checkPage(k,D)}catch(C){
throw w.hangUp(),C instanceof _e?new ne([new Ze("the group's authority",C)]):(o.keepProof(k,f,g.get(w.value.answer)),C)}let T=l.kind!=="Open"||this.hasRoomFor(M.value.heads);for(let{state:C,storedMember:j,
page:D,numbering:W}of S.streams){let{survivors:L,rewind:te}=this.requester.losses.follow(k,C.head.stream,W);for(let G of L)i.add(G);te!==null&&this.cursors.renumber(C.head.stream,te);let Z=C.head.stream!==
k.group&&!se(C.head.stream);if(!T&&Z&&!this.has(C.head.stream))continue;let U=f.get(C.head.stream);this.hide(C.head.stream,j.floor),i.trees.set(C.head.stream,C.tip.tree),this.hold({...C.head,tenure:k.
current.number,statement:M},U&&U.position>=j.floor?U:void 0,D)}if(l.kind==="Open"){let C=new Set(S.streams.map(({state:D})=>D.head.stream)),j=D=>C.has(D)||se(D)&&C.size>0;for(let{stream:D}of[...f.values(),
...u])j(D)||this.hide(D,sr)}return by(i),vy(i,k),{...w,value:{answer:S,chain:k,breaks:h}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(
({stream:r})=>r)).size<=Vr}};function qi(n){return n instanceof K&&n.refusal==="NoAccess"}function Sy(n,e){let t=new Map(e.map(({stream:r,position:s})=>[r,s]));for(let{stream:r,position:s}of n)x(s<=(t.
get(r)??s),"Rollback")}var p2=5,Dl=class{parts;courier;removals;restoring=null;last=Promise.resolve();constructor(e,t){this.parts=e,this.courier=t,this.removals=new Br(e.requester,"Removals")}async reviveRemovals(){let{fates:e,
record:t,userKey:r}=this.parts.requester,s=o=>{let[{status:i},a]=[o,it(o)];return i.kind==="Refused"&&i.refusal==="NoSuchTarget"&&a?.kind==="Kick"?a.user:r};for(let[o,i]of e.thwarted()){let a=[...new Set(
[r,...i.map(s)])],c=await this.parts.reader.members(o,a,z()).catch(f=>{if(f instanceof ne)throw f}),l=c?.get(r)?.role;for(let f of i.filter(u=>l&&c?.has(s(u))))(l!=="Member"||it(f)?.kind==="Retract")&&
t.change(f,{judged:null})}}restoreRemovals(){return this.removals.work()===0?null:(this.restoring??=this.runRounds(this.removals,!1).finally(()=>{this.restoring=null}),this.restoring)}dismiss(e){let t=this.
listed(e);t&&this.parts.requester.record.change(t,Wc)}repeat(e){let t=this.last.then(()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e,position:t}){let{fates:r}=this.parts.
requester,s=r.at(e.stream,t);return s&&r.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,requester:r,reader:s,directory:o}=this.parts;await t.persist();let[{record:i},a]=[r,this.listed(e)];if(!a)return null;
i.change(a,{status:{kind:"Waiting"},judged:r.chain?.current.record??null,isTold:!1});let c=await this.runRounds(new Br(r,a),jc(e.addressed.entry.content)),l=i.latest(a);if(!l||l.status.kind==="Sent"||
l.status.kind==="Discarded")return c;if(this.isNeedless(l))return i.change(l,{isTold:!0}),null;if(l.status.kind==="Refused")throw mn(e.addressed,l.status.refusal);if(l.status.kind==="OverQuota")throw new yt(
l.status.quota);let f=(await s.probe(z())).streams.map(({state:u})=>u.head.stream);throw f.includes(l.stream)?new _t([l.addressed??e.addressed],new K("DeadlinePassed")):f.includes(o.group)?new K("NoAc\
cess"):new dn}isNeedless({status:e,addressed:t,stream:r,number:s}){if(e.kind!=="Refused"||!t)return e.kind==="Lost";if(e.refusal!=="NoSuchTarget")return e.refusal==="AlreadyMember";let o=t.entry.content;
return this.parts.requester.record.all().some(i=>{let a=i.stream===r?it(i):null;if(o.kind==="Kick")return a?.kind==="Unban"&&a.user===o.user&&s<i.number;if(o.kind==="Unban")return a?.kind==="Kick"&&a.
user===o.user&&i.number<s;let c=a?.kind==="Offer"?a.user:a?.kind==="Invite"&&a.key;return o.kind==="Revoke"&&c===o.key})}async runRounds(e,t){let r;for(let[s,o]=[e.work(),0];s>0;s=e.work())if(t&&await this.
restoreRemovals(),r=(await this.courier.round(e)).at(-1),o=e.work()<s?0:o+1,o>p2)throw new ne([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),r??null}};var m2=n=>["Lied","Declined"].includes(`${tc(n)}`),Fl=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:r,user:s}=this.
router;e.kind==="Chain"&&r.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===r.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:r,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?r.show(s):yw(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:r}=this.router,s=o=>e.call({kind:"Chain",group:r.group,...r.held},o);for(;;){
await Nt(E.idleStatusRepeatMs+E.statusPeriodMs,t);let{outcome:o}=await en(s,Nn(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),r=i=>this.time(null,i,e),{outcome:s,
errors:o}=await en(r,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let r=new AbortController;this.homeHasSpoken=Nt(E.firstStatusMs+
e.path.timeoutMs(),r.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(r.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await en(
a=>this.time(e,{...a,isInterim:s},t),t,z());r.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,r){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,r),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,r)}}async search(e,t){let{router:r}=this,{directory:s,user:o}=r,{signal:i}=this.renew(),a=r.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new Ze(`${l.addresses}`,"no answer")]);let{outcome:h,errors:d}=l?await en(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&h==="Answered"&&r.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===r.authority?.server&&r.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!r.authority&&r.failHopeless(m=>s.usable?m2(m):!!Du(this.sourceErrors)),r.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){
let[{authority:e,user:t},r]=[this.router,this.challenge];if(!e||!t.home||!r)return;let s=t.home.at(r.address);await en(async i=>{let{first:a}=await e.call({kind:"Attest",value:r.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Nn(0),z()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var ql=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,r,s){this.router=e,this.request=t,
this.terms=r,this.caller=s,r.signal.addEventListener("abort",this.abort)}send(e,t){let r=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),r&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new ao)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,r){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new Ze(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:r,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(r.aborted||!(h instanceof ne))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.corroboration.takeStaples(t,e,c,f.staples),f.kind!==
"Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),r),e==="Direct"&&await s.errands.homeHasSpoken,r.throwIfAborted(),f.kind==="Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(f);if(r.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){r.aborted||this.fail(e,[new Ze(u,h)])}}discard(e,t,{address:r,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([r]),this.fail(e,[new Ze(r,new Error("its tenure has ended"))])}win(e,t,r,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(r.at(s),d),d=>(l(),r.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:p})=>p(),()=>{}))).catch(d=>{
if(d instanceof ao)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&r.avoid(s),this.fail(e,[new Ze(s,c)]),this.hangUp()}})}heed(e,t,r){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new Ze(r,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,r)}fail(e,t,r=tc(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.router.errands.help(e,r),this.tell(e,{Failed:r==="Unavailable"&&this.terms.isGap?{Busy:0}:r}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&
this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var g2=1.5,jl=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,r){this.user=e,this.directory=t,this.askTime=r,this.id=e.dispatcher.add(this),this.errands=
new Fl(this),this.corroboration=new ml(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,r){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?g2:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.hold(this);this.exchanges.set(f,new ql(
this,f,{...t,lane:e,attempt:r},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:r}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},r?.name!==s?this.tell({type:"Moved",is_located:e!==null}):r.hints!==t.hints&&this.tell({type:"Hinted"}),r?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();r?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:r,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...r.filter(({cause:c})=>Qe(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return ss(i,
t.length>0?t:a?e:[])}};async function Ey(n,e,t,r){x(r.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=r.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=Uc(n,r.statement);x(o===null,"OtherRequest");let l=new Pr(
n),f=[],{tip:u,settings:h}=a,d=u.tenure;for(let g of r.steps){if(g.kind==="Slots"){let y=l.link(u,g.value,E.slots-f.length);for(let w of y.commits)Zh(w,h),Qh(w,h),w.entry&&(h=ul(h,w.entry,w.index)),d=
w.header.tenure,f.push(w);u=y.tip}else u=l.skip(u,g.value,e);x(Ya(h)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&Un(yi(u),s[0]),"Head"),x(i>=d,"Tenure"),ed(f),x(kr(...h.
namings),"Settings"),new qn().check(n,f),l.warrant(u.stream,null,f,r.warrants);let p=await l.finish(),m=jw(f).filter(({header:g})=>e!=="Heads"||g.class!=="Message");return{statement:c,commits:m.map(p),
state:ad(u,h)}}var Kl=class{cursors;group;mayHaveShown;delivered=new Map;constructor(e,t,r){this.cursors=e,this.group=t,this.mayHaveShown=r;let s=e.saved();for(let[o,{messages:i}]of[...s.cursors,...s.left])this.delivered.
set(o,i)}get hasMetLoss(){let{delivered:e,cursors:t}=this;return[...e.values()].some(r=>r>fe(r))||[...t.trails.values()].some(r=>r.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new xs(
t).settleUnseen(Hh(e)))}settle({streams:e},t,r){let{cursors:s}=this,o=new Map;for(let i of s.isResumed?e:[])o.set(i.state.head.stream,this.settleShown(i,t.current.loss,r));for(let[i,a]of s.trails){let c=!o.
has(i)&&a.loss!==t.current.loss&&a.settleUnseen(Hh(t));c&&(o.set(i,[c]),this.group.rewind(i,c.start),this.delivered.delete(i))}return[...o].flatMap(([i,a])=>a.map(c=>({stream:i,...c})))}settleShown({state:e,
numbering:t,member:r,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=this.delivered.get(a)??c?.messages??0n,u=Xe(f,c?.messages??f);this.delivered.
set(a,t.renumbered(u));let d=(i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[]).filter(g=>u<f||g.start<f||l?.hasMet(g)||this.mayHaveShown(a,g)),p=l&&l.loss!==o?l.settleShown(o,t):[],m=l?.fallTo(r.floor);
if(m){let{commits:g,messages:y}=m[1].messages===0n?Sn(s):m[1];this.group.rewind(a,Xe(y,m[0]),g),this.delivered.delete(a),p.push({start:m[0],end:t.keptBefore(u)})}return[...d,...p.filter(g=>g.start<g.end&&
(u===f||g.start<u))]}};async function*Ay(n,e,t,r){let s=n.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},r,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function Oy(n){return JSON.stringify(n,function(e,t){let r=this[e];return typeof r=="bigint"?{$u64:String(r)}:r instanceof Uint8Array?{$bytes:o0.encode(r)}:r instanceof Map?{$map:[...r]}:t})}var w2=3e4,$l=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,r){this.reader=e,this.signal=t,this.wake=r,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),w2));let r=t&&Oy(t);!this.isAnnounced&&(r===null||r===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[r,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var y2=800,My=n=>n.filter(({header:e})=>e.class==="Message"),Ry=n=>My(n).filter(({entry:e})=>e);function Ty(n,e){let t=My(e);return t.length<n.count||2*Ry(e).length>=n.count?Mg(n,e.filter(({header:r})=>r.
class!=="Purge").length,t.length):e.find(({position:r})=>r===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,y2-t.length),0)}function Cy(n,e){let t=Ry(e).at(-n.count);return t?
e.slice(e.indexOf(t)):e}var Wl=1e4,x2=2e3,Gl=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Wl*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+dl.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof je)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof je)throw s.error;if(!(s.error instanceof ne))return null;this.isAnswered=!1;continue}if(b2(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Wl}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Zs;let r=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=r),r>=this.due&&(r-(this.underWay[0]?.began??r)>Wl&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(se))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:r,newestReceipt:s}=this,o=r!==null&&t(r.head);return o&&r.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:x2}:null,null],o)}isMet({heads:e,
tenure:t},r){let s=({stream:o,position:i})=>{let a=r.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>r.has(o)).length>=r.size}async check(e,t){
let{reader:r,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+E.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...r.heads.values(),...s.ledger.receipts.all()],f=[...r.heads.values()].
filter(({stream:d})=>!se(d)||t.includes(d)),h=await s.ask(Ah(f,t),(d,p,m)=>W0(d,p,f,m),{signal:i,purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);
let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:y})=>!s.ledger.disputed.has(y));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof je)&&
this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.
now()+Math.max(Wl,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function b2({heads:n},e){let t=new Map(n.
map(r=>[r.stream,r]));return e.some(r=>{let s=t.get(r.stream);return s!==void 0&&s.position<=r.position&&s.id!==r.id})}function Ly({floor:n,first:e,joined:t,end:r},s,o,i){return s&&!s.isLeft?{kind:fe(s.commits)>0n&&s.commits<n?"Returned":"Continued",cursor:xh(bh(s,n),r)}:s?{kind:"Entered",cursor:s.messages>r?Sn(t):bh(
s,n)}:o?{kind:"Entered",cursor:Sn(Xe(i,e))}:{kind:"First",cursor:Sn(i)}}var v2=new TextDecoder("utf-8",{ignoreBOM:!0});function zl({header:n,stream:e,position:t,entry:r}){return r?.content.kind!=="Message"||r.content.content_type!=="text/plain"?null:{id:n.author,stream:e,
position:t,author:r.author,text:v2.decode(r.content.body)}}async function*Iy(n,e,t){for await(let r of n){for(let s of r.kind==="Commits"?r.commits.flatMap(o=>zl(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var hd={least:16,most:200,together:256},k2=4096,Vl=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:r}=e;if(r.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new Kl(this.cursors,e.cursors,
(o,i)=>!this.followed.has(o)||!e.keeper.isBounded(kn(i.start))||e.requester.losses.mayHold(o,i)),this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Rt:Ag)(t.screen??50),this.isNewestFirst=(t.newestFirst??
!1)&&this.mode!=="Heads",this.spotChecks=new Gl(e,()=>this.wake()),e.spotChecks=this.spotChecks,this.offers=new $l(r,this.closed.signal,()=>this.wake()),e.renew=()=>this.round.abort(),r.tailing=!0;let s=()=>this.
close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),r.tailing=!1,this.opened?.hangUp()})}close(){
this.closed.abort()}async open(e,t={}){let{reader:r,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>r.open({joins:e,tail:this.mode,expected:o,
windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>ws(u)&&i>k2?{...u,count:0}:u,f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof ne)||i<E.bodyBytes)throw u;return c(h=>({...this.windowOf(
h),count:0}))});this.opened=f,this.parts.reached(),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of Ei(this.screen)?f.value.answer.
streams:[]){let{stream:h}=u.state.head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},r]=[e.state.head,e.member.floor];for(let{page:s}=e;;){
let o=Ty(this.screen,s),i=s[0]?.position??ko(e);if(o===0||i<=r)return s;let a={kind:"MessagesBefore",start:r,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof
K)||_y(l))throw l});if(c?.page.at(-1)?.index!==fe(i)-1n)return s;s=Cy(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:r}=this.cursors;if(!r){let o=t.map(i=>[i.state.
head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,r));return{snapshot:e.value.answer,texts:()=>Iy(s,this.cursors,this.
parts.keeper),spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){
let t=this.cursors.get(e);if(!t)return this.screen;let r=Math.floor(hd.together/this.cursors.count),s=Math.min(Math.max(r,hd.least),hd.most),o={start:fe(this.nextOf(t)),count:this.mode==="Heads"?0:s};
return this.mode==="Messages"?{kind:"MessagesFrom",...o,end:mo}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let r=this.cursors.get(e);return this.breaks!==
this.parts.directory.breaks?!0:this.mode==="Heads"||r===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(r))<t}async*tellLost(e,t,r){let s=r!==this.breaks,o=s?this.parts.requester.
fates.lost():[],i=new Set(o.map(({addressed:c})=>c.stream));s&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let a=r>0||t.current.loss>0||this.lost.hasMetLoss;a&&s&&await this.
parts.keeper.persist(),await this.parts.keeper.noteReading(t.current.loss),[this.breaks,this.cursors.loss]=[r,t.current.loss];for(let c of a?this.lost.settle(e,t,s):[])i.delete(c.stream),yield{kind:"L\
ost",...c};a&&this.cursors.confirmLosses();for(let c of i)yield{kind:"Lost",stream:c,start:0n,end:0n}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let r=typeof t=="func\
tion"?t():t;"commits"in r&&this.cursors.noteDelivery(r.stream,r.commits),"notices"in r&&this.cursors.noteDelivery(r.stream,r.notices),yield r,this.cursors.confirm()}}async*events(e,t){let r=e;try{for(let s=0,
o=!1;!this.closed.signal.aborted;){try{r??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(r.value,C0(this.mode,t||r!==e));if(this.followed.size===0)return;i&&(yield*this.tail(r)),r.
end()}catch(i){if(!this.round.signal.aborted){if(_y(i))throw i;r?.end(i),yield{kind:"Reconnecting",cause:i},r||await Nt(cs(++s),this.round.signal).catch(()=>{})}}r?.hangUp(),[r,o]=[null,this.round.signal.
aborted],this.round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},r=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,
r])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&
!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??
-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:r},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(
!1),yield*this.announce(t),yield*this.tellLost(e,t,r),this.followed.clear();for(let{state:f}of e.streams)this.followed.set(f.head.stream,f);for(let[f]of o.saved().cursors)this.followed.has(f)||(yield()=>this.
remove(f));let i=e.streams.map(f=>({view:f,...this.start(f)})),a=new Set([...this.followed.keys()].filter(f=>o.progress(f)?.isLeft)),c=({view:f,cursor:u})=>{let[{stream:h},{floor:d}]=[f.state.head,f.member],
p=o.progress(h)??Sn(0n);if(p.commits<d)for(let m of o.trailsOf(h,u.commits))m.noteRise(d,p);o.progress(h)===void 0?o.move(h,u):r===this.parts.directory.breaks&&o.move(h,this.start(f).cursor)};for(let f of i.
filter(({kind:u})=>u==="Returned"))yield()=>(c(f),{kind:"StreamRemoved",stream:f.view.state.head.stream});yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let l=i.filter(({kind:f})=>this.
isNewestFirst&&f!=="First");yield*Ay(l,this.screen.count,this.parts.reader,this.round.signal);for(let{view:f,cursor:u}of i){let[{state:h,numbering:d},p]=[f,this.screens.get(f.state.head.stream)],m=this.
nextOf(u);if(this.mode==="Heads"&&!(p?.[0]&&p[0].position<=m))continue;let g=s==="Full"?void 0:qw(p??[]),y=g&&(a.has(g.stream)||g.position>f.firstJoined);for await(let w of this.backlog(f,y?[]:p??f.page,
m)){let[k,S]=[w.slice(0,g?w.indexOf(g)+1:0),m];if(g&&k.length>0&&(yield()=>this.deliver("Full",k,h,S,g),[w,m]=[w.slice(k.length),d.renumbered(g.position+1n)],w.length===0))continue;let[M,T]=[m,w.at(-1)];
if(!T||this.wouldSkip(T.stream,M))return!1;yield()=>this.deliver(s,w,h,M,T),m=d.renumbered(T.position+1n)}if(m<ko(f))return!1}return i.some(({view:f})=>this.wouldSkip(f.state.head.stream,ko(f)))?!1:(yield{
kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:r,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=Ei(this.screen)?this.screens.get(o)?.[0]?.position??ko(e):s.position(ys(this.screen,
e.storedMember.floor,i+1n).start),c={floor:r.floor,first:e.firstJoined,joined:r.joined,end:ko(e)};return Ly(c,I0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,r){let[{head:s},{numbering:o}]=[e.state,
e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=r),ko(e)],l=o.position((a.at(-1)?.index??s.position)+1n),
f=[i(r,a[0]?.position??c),[a],i(l,c)],u=r;for(let h of f)for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,r,s,o){let[{stream:i,position:a},
c]=[o,this.parts.user.key.public],l=M=>As(M,c)||M.entry&&Qa(M.entry)===c,f=t.filter(M=>this.mode==="Full"||!M.isSkippable||l(M)),u=this.cursors.get(i)??Sn(s),h=T0(u,e,s,a+1n,f);this.cursors.move(i,h),
this.lost.delivered.set(i,h.messages);let{record:d,chain:p,breaks:m,fates:g}=this.parts.requester;el(d,c,this.breaks===m?p:null,f,g.isKept);let y=({header:M})=>M.class==="Message"||M.class==="Purge",w=new Set(
f.filter(M=>L0(u,h,M.position,y(M)))),k=({isSkippable:M,entry:T})=>!M||T&&Qa(T),S=f.filter(M=>!w.has(M)&&!y(M)&&k(M));return{kind:"Commits",stream:i,commits:[...w],notices:S,end:a+1n,state:r}}remove(e){
this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&co(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:r}=this.round,s;for(;;){this.spotChecks.setLooksLive(
this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.poll(this.followed,r);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};
let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await Hn(a,o,r);if(this.spotChecks.waited(performance.
now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:r,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.
followed.size>0;){let l=yield*this.nextFrame(e,c?E.idleStatusPeriodMs:E.statusPeriodMs),f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");
if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new Ue(l.value);if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(
!["Waiting","Idle"].includes(l.value.kind))),l.kind==="Offers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="\
Tail"&&l.statement.value.tenure<f.current.number)return;if(l.kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Ey(f,this.mode,this.followed,l);if(this.breaks!==
t.breaks)return;let{stream:p}=d.head;r.ledger.record(f,u,h),r.ledger.hindsight.check(f,h);let m=(this.followed.get(p)??d).head,[g,y]=[Me(f.current,m.position+1n),Me(f.current,d.head.position)];this.followed.
set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},m,h),h.length>0&&await this.parts.keeper.noteReading(f.current.loss);let w=h.find(({entry:k})=>k&&Qa(k)===o.key.public);if(this.wouldSkip(
p,g))return;if(w){let k=h.slice(0,h.indexOf(w)+1);yield()=>this.deliver(this.mode,k,d,g,w),this.spotChecks.noteRemoval(El(w));let S=p===t.group?[...this.followed.keys()].filter(se):[];for(let M of[p,...S])
yield()=>this.remove(M)}else g<=y&&(yield()=>this.deliver(this.mode,h,d,g,{stream:p,position:y}))}}};function ko({state:n,numbering:e}){return e.position(n.head.position+1n)}function _y(n){return n instanceof
K?n.refusal!=="NoAccess":[pn,jt,wt,je].some(e=>n instanceof e)}var Xl=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;unsaved=[];others=[];counted=null;reading=null;constructor(e){this.state=e}async noteReading(e){!this.store||this.
counted===e||(this.reading=e,await this.persistRecord().catch(()=>{}))}isBounded(e){return this.others.every(([t])=>t<e)}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{counted:t,reading:r,hasCursors:s}=this;[this.counted,this.reading,this.hasCursors]=[null,null,!1],await this.store?.update(o=>{let i=o===null?
[]:o===this.written?this.unsaved:this.state.merge(o),a=Li(i,t,r);return s&&this.state.releaseCursors(),{text:this.written,done:e}=this.state.write(a),[this.unsaved,this.others]=[a,Li(i,t,null)],this.written}),
this.counted=r,e()}),this.last=this.next.catch(()=>{}),this.next}};async function By(n,e){let t=[];for(let r of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===r);t.push(...await S2(n,r,s).catch(()=>[]))}return t}async function S2({reader:n},e,t){let r=new Map(
t.map(i=>[It(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=mo;;){let{page:a}=await n.read(e,{kind:"Before",end:i,count:E.slots},z());for(let{header:c}of a)r.delete(c.author);if(!a[0]||
a[0].header.time<s-E.deadlineS)break;i=a[0].position}let{member:o}=await n.read(e,Rt(0),z());return o.floor===0n||o.joined_at<s-ho?[...r.values()]:[]}var E2=16,ji={ms:1e3,leastBytes:65536,mostBytes:983040},Yl=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=ji.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,r){let s={enter:null};return this.calls.splice(r?this.calls.indexOf(r):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,r,s){return new Promise(
(o,i)=>{let a=re(Ot,e),c=et(ba(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:r,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=E2)return;let r=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Fn(f.entry.entry)||a&&!h||([i,a]=[Fn(f.entry.entry),h],s.length===E.entries||o+f.bytes>r&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:r}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,r,s)&&(s=this.restartLimits())}catch(i){if(r.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof ne&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),r.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:r},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,r.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*ji.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,ji.leastBytes),ji.mostBytes)}catch(c){if(r.signal.aborted)
return;if(!(c instanceof jt||c instanceof yt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,r){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(r.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:r})=>r.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(r=>r.since<=t)}fail(e,t){let r=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>r.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=ji.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var dd=5,Zl=class{parts;repeats;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t,r){this.parts=e,this.repeats=t,this.outbox=r;let{timeLimitMs:s}=e.user;this.timing=new vo(s),this.writes=
new Yl({makeRoom:(o,i,a)=>e.reader.makeRoomForReceipt(o,i,a),send:(o,i,a)=>this.send(o,i,a),lapsed:o=>By(e,o),now:()=>e.requester.time.guess()},s)}write(e,t){Jl(t);let r=Be(bn,re(bn,t));if(r.kind==="P\
urge")return this.writes.hold(o=>this.writePurge(e,r,o));if(!Yt(r))return this.writeSigned(this.signOwn(e,r));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,r,o)));return this.lastTurn=
s.catch(()=>{}),s}purge(e,t){Jl(t);let r=Be(bn,re(bn,t));return this.writes.hold(s=>Rg(this.parts,e,r.ranges).then(()=>this.writePurge(e,r,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(r=>this.
signOwn(e,r)))}writeTied(e,t,r,s){let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,ym(c,t,r))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,r){
t.kind==="Leave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),r)}catch(o){if(!(o instanceof K&&o.refusal==="WrongTurn"&&s<dd))throw o}}async writePurge(e,t,r){
let{requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),r)}catch(i){if(!(i instanceof K&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,Rt(0),
z());let a={...t,ranges:await sl(this.parts,e,t.ranges)};if(ds(a,t)||(tl(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),r)}}async writeSigned(e,t){let{requester:r}=this.
parts,s=[],o=({stream:c,entry:l},f)=>r.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=r.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[Fn(c.entry),r.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw mn(s[0],a);return a}signOwn(e,t){let r=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,r&&Kc(t))}async sign(e,t,r=!1){Jl(t),re(v,e);let{requester:s,reader:o}=this.parts;if(qt(t)){let{state:c}=await o.read(
e,Rt(0),z());return s.signEntry(e,t,null,po(Ja(c.tip.tree.size),t,s.deadline()))}let i=c=>Yt(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,z()),
!Yt(t))return s.signEntry(e,t,r?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a=="number"?a:Zo)}async submit(e){if(e.length<1||e.length>E.entries)throw new RangeError(
`submit 1 to ${E.entries} entries`);for(let t of e)Jl(t.entry.content),re(Ot,t);return this.verdicts(this.writes.submit(Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){
let r=await e.catch(s=>{let o=[ne,Kt,pn,jt,wt,yt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new _t(t,s):s});for(let s of r)typeof s!="string"&&this.parts.spotChecks?.noteReceipt(
{...s,position:fe(s.position)});return r}async send(e,t,r){let{requester:s,keeper:o}=this.parts,i=e.filter(({entry:f})=>f.author===s.userKey);i.some(({entry:f})=>jc(f.content))&&(await this.repeats.reviveRemovals(),
await this.repeats.restoreRemovals());let a=i.filter(f=>dg(s.record,f,Ai(this.parts,f.stream)));s.record.trim();let c=a.length>0&&o.store!==null;c&&await o.persistRecord().catch(()=>{});let l=await s.
submit(e,{signal:t,limitMs:r},!0);return c&&await o.persistRecord().catch(()=>{}),l}async endLateLeaves({group:e,invites:t}){let{requester:r,reader:s}=this.parts;for(let o of r.record.all()){let{stream:i,
addressed:a,unanswered:c}=o;if(!(i===e||t.some(([d])=>d===i))||c===null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(z()),h=u.value.time<=a.entry.deadline&&f.find(
({state:d})=>d.head.stream===i);if(h&&i===e)await this.write(e,{kind:"SetHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof dn))throw d});else if(h){let[d]=await this.submit([a]);if(typeof d==
"string"&&!$c(d))throw mn(a,d)}r.record.change(o,En(o))}}};function Jl(n){if(!Js(n))throw new RangeError("the content is beyond the protocol's limits")}var rn=class n extends Hl{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,r,s={tenure:0}){super(),this.id=t,re(v,t);for(let m of r)re(Ve,m);let o=new lo(e,t,m=>Oh(
this.parts,m).length>0);o.expect(0,r),o.want(s);let i=new jl(e,o,(m,g)=>a.askTime(m,g)),a=new Ll(e,o,i),c=new go,l=m=>{let g=a.record.all(),y=!o.hasChangedBranch&&this.rival;return{text:y?$h({...y,record:a.
record.saved(),markers:this.markers,unsaved:Li(m,null,this.chain?.current.loss??0)}):this.saveHandled(m,c.saved("released")),done:()=>a.record.noteStored(g)}},f=m=>{let g=gl(m);return this.mergeSaved(
g),g.unsaved},u=new Xl({merge:f,write:l,releaseCursors:()=>c.release()}),h=m=>{for(let g of this.onActed)g(m)};a.receipted=h;let d=()=>{this.outbox.hasten(),h()};this.parts={user:e,directory:o,requester:a,
reader:new Ul(a,c),cursors:c,keeper:u,reached:d,hastenOutbox:()=>this.outbox.hasten()};let p=new il(this.parts);this.repeats=new Dl(this.parts,p),this.outbox=new fl(this.parts,p,this.repeats),this.writer=
new Zl(this.parts,this.repeats,this.outbox),o.crossed=(m,g)=>{this.parts.reader.crossLoss(m,g),this.outbox.hasten()}}static restore(e,t){let r=gl(t),s=new n(e,r.group,r.hints),{directory:o,reader:i,cursors:a}=s.
parts;r.chain.records.length>0&&o.learn(r.chain);for(let[c,l]of r.silences)o.silences.set(c,l);i.restore(r),s.parts.requester.losses.merge(null,r.losses),a.merge(r);for(let[c]of r.cursors)se(c)&&i.channels.
add(c);return s.parts.requester.record.merge(r.record),s.markers=r.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){
this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.record.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){vg(this.parts.requester.record,e)}persist(){
return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:r}=this.parts;return{copy:()=>n.restore(e,this.saveHandled()),persist:()=>t.persist(),fates:r.fates}}saveHandled(e=[],t=this.
parts.cursors.saved()){let{directory:r,reader:s}=this.parts;return $h({group:this.id,chain:r.known,hints:r.savedHints,silences:[...r.silences],...s.saved(),...t,losses:this.parts.requester.losses.saved(),
record:this.parts.requester.record.saved(),markers:this.markers,unsaved:e})}merge(e){this.mergeSaved(gl(e))}mergeSaved(e){if(e.group!==this.id)throw new RangeError("that is another group's saved state");
this.parts.requester.record.merge(e.record),this.outbox.start(),this.markers=Qn(this.markers,e.markers),this.rival=null;try{e.chain.records.length>0&&this.parts.directory.learn(e.chain)}catch(o){if(o instanceof
Jn&&(this.rival=e),o instanceof Jn||o instanceof Ln)return;throw o}let[{chain:t},{losses:r}]=[this,this.parts.requester],s=t?.tenures.findLast(({record:o})=>t.hashes.indexOf(o)<e.chain.records.length);
this.parts.cursors.merge(e,r.merge(t,e.losses)),t&&s&&!t.continues(s.record)?r.setAside(t,[...e.heads,...e.receipts]):this.parts.reader.merge(e)}get chain(){return this.parts.directory.chain}get card(){
return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.evidence??t}async locate(e){return(e&&await this.reachTenureOf(
e,r=>r.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??z()),!0),await this.writer.endLateLeaves(e);let{user:r}=this.parts,s=e.
invites.map(([o,i])=>{let a=new Ct(i),c=a.sign(b.admission({group:this.id,stream:o,user:r.key.public})),l=o===this.id?{name:r.name,home:r.home?.server??null}:{name:"",home:null};return this.parts.requester.
signEntry(o,{kind:"Join",invite:a.public,proof:c,profile:l},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}get followed(){return this.parts.reader.channels}followChannel(e){let{channels:t}=this.
parts.reader;if(re(v,e),!se(e))throw new K("Misplaced");if(!t.has(e)){if(t.size>=E.channels)throw new K("TooLarge");t.add(e),this.parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(
e)&&(this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([r,{messages:s}])=>({stream:os(r),next:s,time:0}));this.markers=Qn(this.markers,
t)}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(z())}async read(e,t){let r=await this.parts.reader.read(e,t,z());return await this.shown(r.page),r}async*pages(e,t=0n,r=2n**
53n){for await(let s of this.parts.reader.pages(e,t,r,z()))yield this.shown(s)}async*messages(e,t=0n,r=2n**53n){for await(let s of this.parts.reader.pages(e,t,r,z(),{ofMessages:!0})){let o=s.filter(({
isSkippable:i})=>!i);o.length>0&&(yield this.shown(o))}}async shown(e){return e.length>0&&await this.parts.keeper.noteReading(this.chain?.current.loss??0),e}async members(e,t){for(let r of t)re(B,r);return this.
parts.reader.members(se(e)?this.id:e,t,z())}async*list(e,t){for await(let{rows:r,numbering:s}of this.parts.reader.list(e,t,z()))for(let[o,i]of r)yield[o,P0[t](i,s)]}async own(e,t){let{value:r,hangUp:s}=await this.
parts.requester.ask({kind:"Own",stream:e,from:t},z0,{signal:z()});return s(),r.answer.own}offers(){return this.parts.reader.offers(z())}lost(){return this.parts.requester.fates.lost()}repeat(e){return this.
repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return Ug(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({signal:z(),limitMs:e})).later}sendText(e,t){
return this.write(e,{kind:"Message",content_type:"text/plain",body:On(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,r=!1){
if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new n(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.
take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),bi(this.parts,a.parts.directory.known,r)}return o.expect(0,e.hints),i}async follow(e,t){let r=new Vl(this.parts,e),s=async o=>{let i=await r.
open(o);return gg(this.parts.requester.record,i.value.chain,o,i.value.answer,this.parts.requester.fates.isKept),i};try{let o=t,i=await s(o);for(let l=0;l<dd;l++){let{refusals:f,statement:u}=i.value.answer,
h=o.map((d,p)=>{let m=bo(f[p]??null)?d.entry.annex.turn:Sa(u.value.verdicts[p]);return m===null?d:this.parts.requester.signEntry(d.stream,d.entry.content,m)});if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(
o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!r.lost.hasUntold(i.value.chain)))throw o[0]&&c[0]?mn(o[0],c[0]):new K("NoAccess");return await Pg(this.parts,i.value.answer),r.session(
i)}catch(o){throw r.close(),o}}};async function Ny(n,e){let t=new rn(n,e.group,e.hints,e),r=()=>{let l=new lo(n,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[r(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??ss(p);return{server:h,addresses:d,isHome:l===n.home,elapsedMs:performance.now()-u,tenure:m}},o=r().searchLinks().
filter(({addresses:l})=>`${l}`!=`${n.home?.addresses}`),i=await Promise.all([...n.home?[n.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):ss(a);return{sources:i,chain:t.chain,authority:c}}var A2=6e4,O2=4,M2=500,Ql=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,r,s,o){
this.kind=t,this.limit=r,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(Mr,Math.floor(this.
limit/2))}turn(e,t,r=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",r,r,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),A2)*i/100);this.grace=t===
"Home"?Math.min(s(20),Oc):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Ac):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Nn(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let r=this.limit<1/0?Math.min(Math.floor(t/O2),
this.limit-this.earned):0;this.leaveAt+=r,this.earned+r>=M2&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=r),[this.earned,this.silentAt]=[this.earned+r,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?di.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var R2=[6e5,66e4],Ki={brief:1e3,free:3,most:1e4};function ef(n,e,t){return{until:n.after(e),cause:t}}function pd(n,e){return e==="Home"?n?.cause==="Delay"?null:n:typeof n?.cause=="object"?{...n,cause:"\
Fault"}:n}var tf=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,r){[t.way,t.state,t.at,t.isLost]=[r,"Open",e.
now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],r==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.hasOutrunHome&&=r!=="Home",this.all.some(
({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,r,s){let{way:o,state:i,at:a,pauseMax:c}=r,l=e.now;typeof s=="object"?l=e.afterBackoff(++r.refusals,c)+Math.min(s.Busy,Mr):s==="Declined"||s==="Lied"?r.
barred.add(o):s==="Disowned"?r.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,c),[r.state,r.at,r.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"?r.hope=l:o==="Direct"&&
(r.isLost=!0),o==="Home"&&s==="Unavailable"&&(r.heldAt<1/0&&(r.heldAt=Math.min(r.heldAt,e.after(Ac))),r.isHomeUnwell=!0,r.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(
this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||s==="Declined"?as:null;if(s==="Lied"&&(f=R2),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&
e.now<a+Ki.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Ki.free&&e.now>h+Ki.most&&(f??=as)}o==="Home"&&f&&(this.detour=ef(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let r of this.
all)r.state!=="Open"&&(r.barred.delete("Direct"),r.way==="Direct"?r.turn(e,"Direct"):r.isLost&&r.silentAt===1/0&&([r.state,r.at]=["Due",e.now]),r.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.
failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.
search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+Oc];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(ph)};for(let r of this.all)r.isDoubted(e)&&(r.isLost=!0)}searched(e,t,r){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=r?0:s.source+1,!r)return;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way===
"Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),r=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:r("silentAt"),isHeld:r("\
heldAt")}}send(e,t,r){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=ef(e,as,"Delay"));let o=this.detour??r,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.
requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(
e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=c.kind==="Reopen"?di.tail:di.request,u=typeof o?.cause=="object"?o.cause.
now+gh(f,o.cause.random):0,h=l==="Direct"&&(!this.isLocated||c.barred.has(l)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=l==="D\
irect",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:r}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||
r&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||r)&&this.cancel(e),a||(o.source=0),!this.
errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Nn(o.rounds)})):i&&this.isLocated&&(r&&(s.heldDue=e.
after(ph)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",limit:Nn(s.failed)}))}giveUp(e,t,r){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.
requests)o!=="Direct"||!i||a==="Sent"||r&&!c.has("Home")||(c.has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Dire\
ct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,r){this.requests.delete(t),e.decide({type:r,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var T2=1e3,nf=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,r,s){let o=new Ec(e,t,r),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(r)&&(this.routes=new Map([...this.routes.set(r,new tf)].sort(([c],[l])=>c-l)));let a=this.routes.
get(r);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:r,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Ki.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(r,new Ql(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:r,way:s,news:o}){let i=t.requests.get(r);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[pd(t.detour,s),pd(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,r,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,r){r.type==="Begin"?this.begin(e,t,r):r.type==="Call"?this.called(e,t,r):r.type==="End"?t.requests.delete(r.request):r.type==="Moved"?t.relocate(e,r.is_located):
r.type==="Hinted"?t.restartSearch(e):r.type==="Mended"?t.detour=null:r.type==="Checked"&&this.checking===e.group?this.checked(e,t,r.outcome):r.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):r.type==="Probed"&&t.errand==="Probe"?(t.errand=null,r.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):r.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,r.outcome,r.is_last)):r.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,r){this.checking=null,this.putOffCheck(e),t.homeMayHelp=r==="Waiting"||r==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;r==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):r==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+T2,regular:e.after(as)}}leave(e,t){this.away=ef(e,as,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,r]of this.routes){e.group=t,r.send(e,this.hasHome,this.away),r.runErrands(e);let s=this.isAway(r);r.wantsCheck&&=s,r.giveUp(e,this.outageLimit,r.wantsCheck||this.checking===t||s&&r.homeMayHelp),
this.hasHome&&!s&&r.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[r,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,r,
r],e.decide({type:"Check",limit:Nn(s.search.rounds)}))}};var rf=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new nf(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let r=this.events[0];r;this.events.shift(),r=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...r);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,wh))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Hy({key:n},e,t){re(Gr,t);let r=Uu(Mt(16),t);return n.first.signed(b.charter,{version:dh,owner:n.public,server:e,salt:r})}async function Py({links:n,timeLimitMs:e},t,r){let s=n.to(t.server,[t]),
{value:o}=await dt(s,{kind:"Found",value:r},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(r.value),"OtherRequest"),{id:b.record(i),part:o}}function Uy(n,e,t,r){return{start:n.position(vt(n.index(e),t+1n)),end:n.position(r)}}function Dy(n){return vt(us(n.messages)-BigInt(n.class==="Message"),0n)}function Fy(n,e,{start:t,end:r},s){return Math.
max(Number(n)-e.filter(o=>t<=o&&o<r&&s.has(o)).length,0)}var C2=6e4,sf=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),this.followAlike(),e&&this.
recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(
e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(
se)||(this.channels={root:e,rows:await ei(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:r}=this;r.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,
t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.
round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?Hn(o,C2,c).catch(()=>{}):Mc(s,c))}r.onActed.delete(this.acted)}async follow(e){let t=await this.
copy.resume({mode:"Heads",screen:0,signal:e}).catch(r=>{if(!(r instanceof K&&r.refusal==="NoAccess"))throw r});for await(let r of t??[]){if(r.kind==="Reconnecting"&&(this.problem=r.cause),r.kind==="St\
reamRemoved"&&this.drop([r.stream]),r.kind==="Snapshot"){let o=new Map(r.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.
streams.set(i,{view:a,state:a.state,base:this.streams.get(i)?.base});this.problem=null,await this.nameChannels(),await this.recount()}let s=r.kind==="Commits"&&this.streams.get(r.stream);s&&(s.state=r.
state,await this.nameChannels(),await this.recount([r.stream]))}return t!==void 0}recount(e=[...this.streams.keys()]){let{round:t}=this,r=async()=>{for(let s of e)await this.count(s)};return this.counting=
this.counting.then(r).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:r},s]=[this,this.streams.get(e)];if(!s||r.signal.aborted)return;let o=T=>T.stream===os(e),[i,a]=[t.markers.find(
o)?.next??0n,r.held().find(o)];a&&a.next>i&&(t.markers=Qn(t.markers,[a]));let[{numbering:c,storedMember:l},{tip:f,settings:u}]=[s.view,s.state],h=se(e)?vt(l.floor-1n,0n):l.joined,{start:d,end:p}=Uy(c,
vt(i,a?.next??0n),h,f.tree.size),m=us(f.messages),y=(d>=p?m:s.base?.[0]===d?s.base[1]:null)??await this.messagesBefore(e,d)??m;s.base=d<=p?[d,y]:void 0;let w=t.aside().fates.messagesIn(e,d,p),k=w.filter(
({position:T})=>c.has(T)),S=Fy(m-y,w.map(T=>T.position),{start:d,end:p},c);if(S===0&&k.length>0){let T=k.map(({position:C,time:j})=>({stream:os(e),next:C+1n,time:j}));t.markers=Qn(t.markers,T),r.marked()}
let{name:M}=this.channels.rows.get(e)??u;this.streams.has(e)&&r.tell({group:t.id,stream:e,name:M,count:S})}async messagesBefore(e,t){let r=(await this.copy.read(e,{kind:"From",start:t,count:1})).page[0]?.
header;return r&&Dy(r)}drop(e){for(let t of e){let r=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.delete(t),r!==void 0&&this.board.tell(
{group:this.group.id,stream:t,name:r,count:null})}}};var L2=15e3,I2=4,of=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let r=()=>this.marks.made++,s={signal:this.closed.signal,held:()=>this.held.markers,marked:r,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,new sf(o,s)])),this.
keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(
t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let r=this.counters.get(e);if(!r)throw new RangeError("that group is not in this inbox");let s={stream:os(t.stream),next:t.position+1n,time:t.header.
time};r.group.markers=Qn(r.group.markers,[s]),this.marks.made++,r.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:r}=this.marks;for(let s of t>r?this.groups:[])await s.aside().
persist();for(let s=1;!await this.exchange();s++)if(s===I2)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.
abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Nt(L2,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.
values()].some(({count:r})=>r))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:r}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:h})=>h)];if(!t||!s)return!0;
let[{version:i,tag:a},c]=[this.held,Zu(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(b.deposit,{home:t.server,vault:{...s,notes:[],markers:l}}),
{value:u}=await dt(t,{kind:"Deposit",value:f},"Markers",r);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Be(_,u.bytes.slice(-8));this.held={version:u.version,tag:h,markers:e.openMarkers(
u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!Zu(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?
this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var _2=64,B2=1024,N2="00".repeat(32);async function qy(n,e,t){let r={highest:t,homes:new Map,silent:new Map},s=n.home?.server??null,o=async a=>{let c=await a.laterKey(n.timeLimitMs);if(r.homes.set(a.id,
null),c!==null&&(c<=n.key.keys.number||c>t+B2))return;r.highest=Math.max(r.highest,c??0);let l=c?n.key.replacement(c-1):n.key,{streams:f}=await rn.restore({...n,key:l},a.save()).snapshot();r.homes.set(
a.id,f[0]?f[0].member.profile.home:s)},i=(a,c)=>{c instanceof yt?r.homes.set(a,null):c instanceof ne&&Jt(c.errors).some(H2)?r.homes.set(a,N2):c instanceof wt&&r.homes.has(a)?r.homes.set(a,s):c instanceof
wt&&c.block.what==="DeletedGroup"||r.silent.set(a,c)};return await $i(e,a=>o(a).catch(c=>i(a.id,c))),r}function H2(n){return n instanceof K&&n.refusal==="WrongHome"}async function $i(n,e){let[t,r]=[new Array(
n.length),n.entries()],s=async()=>{for(let[o,i]of r)t[o]=await e(i)};return await Promise.all(Array.from({length:_2},s)),t}var md={server:"ff".repeat(32),addresses:[]},So=({server:n})=>n===md.server;async function Gi(n,e,t){let r=async({link:i,hint:a})=>{if(a&&Wi(a))throw new We("PartialList");let c=await jy(n,e,i);return t?
(await gd(n,i),jy(n,e,i)):c},s=i=>r(i).then(a=>({...i,held:a,error:null}),a=>({...i,held:null,error:a})),o=({link:i})=>`${i.server}@${i.addresses}`;for(let i=[];;){let a=i.flatMap(({held:h})=>h?.notes??
[]),c=[...n.formerHomes,...a.flatMap(h=>h.kind==="Home"?[h.value]:[])],l=c.filter(h=>!So(h)&&(Wi(h)||Qt(h))).map(h=>({hint:h,link:n.links.to(h.server,[h])}));n.home&&l.unshift({link:n.home,hint:n.homeHint});
let f=h=>!i.some(d=>d.held?d.link.server===h.link.server:o(d)===o(h)),u=[...new Map(l.filter(f).map(h=>[o(h),h])).values()];if(u.length===0||i.length===E.vaultHomes)return{...P2(i),notes:a,hasMore:u.length>
0,hasUnreadRoster:c.some(So)};i.push(...await Promise.all(u.slice(0,E.vaultHomes-i.length).map(s)))}}function P2(n){let e=new Map,t=({held:s,hint:o})=>s?2:+!(o&&Wi(o));for(let s of n){let o=e.get(s.link.
server);(!o||t(s)>t(o))&&e.set(s.link.server,s)}let[r=null]=n.flatMap(({held:s})=>s?.keyring??[]).sort((s,o)=>o.keys.number-s.keys.number);return{homes:[...e.values()],latest:r}}function Wi({addresses:n}){
return n.length===0}async function gd(n,e){await zi(n,e,n.formerHomes.filter(Wi).map(Dr),[]).catch(t=>{if(!(Qe(t,"Full")||t instanceof wt))throw t})}async function jy({timeLimitMs:n},e,t){let r=e.recovery(),
s=r.signed(b.recall,{home:t.server,recovery:r.public});try{let o=(await dt(t,{kind:"Recall",value:s},"Vault",n)).value,i=$t.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw Qe(o,"\
NotRegistered")?new We("NoAccount"):o}}async function af(n,e,t){n.home&&await zi(n,n.home,[...n.formerHomes.map(Dr),...e],t)}async function Ky(n,e){let t=n.formerHomes.findLast(r=>!Wi(r));!t||e.length===
0||await zi(n,n.links.to(t.server,[t]),e.map(Eo),[]).catch(r=>{if(!Qe(r,"NotRegistered"))throw r})}function zi(n,e,t,r){let s=n.mayLackGroups?"Unlisted":n.isFirstHome?null:"Unknown";return Wy(n,e,{notes:t,
named:r,gap:s},o=>({kind:"Deposit",value:n.key.signed(b.deposit,{home:e.server,vault:o})}))}function $y(n,e,t,r,s){return Wy(n,t,s,o=>({kind:"Relist",value:e.recovery().signed(b.relisting,{home:t.server,
over:b.vaultList(r),vault:o})}))}async function Wy(n,e,t,r){let[{key:s},o]=[n,n.key.vault(t.notes)];if(!o)return;let[i,a]=[o.notes.length<=E.vaultNotes,s.credential&&n.home],c={...o,notes:o.notes.slice(
0,E.vaultNotes),groups:t.named.slice(0,E.vaultNotes),gap:i?t.gap&&{kind:t.gap}:{kind:"Unlisted"},residence:a&&s.sign(b.residence({user:s.public,home:a.server}))};if(await dt(e,r(c),"Done",n.timeLimitMs).
catch(l=>{throw Qe(l,"NotAllowed")?new We("Outdated"):l}),!i)throw new We("PartialList")}async function Gy({key:n,home:e,timeLimitMs:t},r){if(!e)throw new RangeError("the client has no home");for(let s of n.
phrase?[n.phrase.recovery(),n.first]:[n.first]){let o=i=>s.signed(b.unregistration,{user:n.public,home:e.server,handle:r,place:i});try{return await al(e,i=>({kind:"Unregister",value:o(i)}),t)}catch(i){
if(!Qe(i,"NotAllowed"))throw i}}throw new We(n.phrase?"Outdated":"NeedsPhrase")}function zy(n){return re(Ve,n).length<=E.noteBytes/2}function Dr(n){return n.addresses.length<=1||zy(n)?{kind:"Home",value:n}:
Dr({...n,addresses:n.addresses.slice(0,-1)})}function Eo({id:n,card:e}){let t=(e?[e.value.hint]:[]).filter(zy);return{kind:"Group",id:n,hints:t}}function Ao(n,e,t){let r=new Map;for(let s of t)s.kind===
"Group"&&r.set(s.id,[...s.hints,...r.get(s.id)??[]]);for(let{id:s}of e)r.delete(s);return[...e.map(s=>rn.restore(n,s.save())),...[...r].map(([s,o])=>new rn(n,s,o))]}async function Vy(n,e,t){let{key:r}=n;if(!r.phrase)throw new We("NeedsPhrase");let s=await Gi(n,r.phrase,!1),[o,i]=[Ao(n,e,s.notes),Math.max(s.latest?.keys.number??0,r.keys.number)],{highest:a,homes:c,
silent:l}=await qy(n,o,i),f=C=>s.homes.find(({link:j})=>j.server===C),u=[...new Set(c.values())].flatMap(C=>C&&!f(C)?[{server:C,addresses:[]}]:[]),h=[...n.formerHomes,...u].filter(C=>!So(C)&&(!t||f(C.
server)?.held)),d=!t&&s.hasUnreadRoster&&[...c.values()].includes(null),p=!t&&l.size>0&&(!!n.home||s.hasUnreadRoster);(d||p)&&h.push(md);let m=r.replacement(a),g=o.filter(({id:C})=>c.has(C)),y=await U2(
{...n,key:m,formerHomes:h},s,g),w=[...s.homes.map(({error:C})=>C),...l.values()];if(y)throw y[0]??w[0]??new We("NobodyToTell");let k=d||D2(n,s,t),S=[...c].filter(([C,j])=>j===n.home?.server||!(k||l.has(
C))),M=k||p?S.map(([C])=>C):null,T=Xy(n,s,t)??(d?new We("PartialList"):null);return{keyring:m,formerHomes:h,groups:o,notes:s.notes,isAllListed:t,doubt:T,silent:l,namedIn:M}}async function U2(n,e,t){let r=[],
s=c=>c.then(()=>!0,l=>{r.push(l)}),o=e.homes.filter(c=>c.held),i=await Promise.all(o.map(({link:c})=>s(gd(n,c)))),a=async c=>{if(await c.laterKey(n.timeLimitMs)!==null)throw new K("WrongKey")};return(!i[0]||
o[0]?.link.server!==n.home?.server)&&i.push(...await $i(Ao(n,t,[]),c=>s(a(c)))),i.includes(!0)?null:r}function D2({home:n,formerHomes:e},t,r){let s=[n?.server,...e.map(({server:i})=>i)];return t.homes.
filter(({link:i,held:a})=>a||!r&&i.addresses.length>0).some(({link:i})=>!s.includes(i.server))}function Xy({home:n,mayLackGroups:e},{homes:t,hasMore:r},s){let o=t.find(({link:a,held:c})=>!c&&(!s||a.server===
n?.server)),i=r||t.some(({held:a})=>a?.vault.gap)||!n&&e;return o?.error??(i&&!s?new We("PartialList"):null)}async function Yy(n,e,t){let[r,s,{phrase:o}]=[e.map(({id:f})=>f),new Map,n.key],i=f=>f.announceKeys(
t!==null&&(t.namedIn?.includes(f.id)??!0)).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return af(n,e.map(Eo),r).then(()=>null);let f=await Gi(n,o,!0),u=Ao(n,[],f.notes).filter(({id:p})=>!r.includes(
p)),h=F2(n,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.all([h,$i(u,i)]);return Xy(n,f,t.isAllListed)??d??t.doubt},[c]=await Promise.all([a().catch(f=>f),$i(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.
has(f));return{home:c??l?.[1]??null,groups:s}}async function F2(n,e,t,r,s){let i=t.homes.filter(({link:c,hint:l,held:f})=>f||!s||c.addresses.length===0&&l?.addresses.length).flatMap(({hint:c})=>c?[Dr(
c)]:[]);i.push(...n.formerHomes.filter(So).map(Dr));let a=async({link:c,held:l})=>{if(!l)return;let f=c.server===n.home?.server,u=f?[...t.notes,...r.map(Eo)]:[],h=[...l.notes,...u].filter(p=>p.kind!==
"Home"||!(s||So(p.value))),d={...q2([...h,...i],c.server),gap:!s&&l.vault.gap?"Unlisted":null};await $y(n,e,c,l.vault,d).catch(p=>{if(f||!(p instanceof wt))throw p})};await Promise.all(t.homes.map(a))}
function q2(n,e){let[t,r]=[new Map,new Map];for(let o of n)o.kind==="Home"&&o.value.server!==e&&t.set(o.value.server,o),o.kind==="Group"&&(o.hints.length>0||!r.has(o.id))&&r.set(o.id,o);return{notes:[
...n.filter(({kind:o})=>o==="Handle").slice(0,1),...t.values(),...r.values()],named:[...r.keys()]}}var Oo=class n{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:r,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!tt(c,E.labelBytes))throw new RangeError(`a name has at most ${E.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new pi(r,s.server,r.addresses(s)):null,[m,g]=[new Lc(r,p!==null),new rf(p,l)],y=s?.addresses&&{server:s.server,addresses:s.addresses},w=y&&Qt(y)?y:null;
this.user={key:t instanceof $t?t:$t.import(t.exportSeed()),name:c,home:p,homeHint:w,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:r,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:r.public,home:s.server,handle:e,certificate:r.credential};await al(s,l=>{let f=r.signed(b.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return Gy(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new n({...this.options,key:e})}static async recover(e,t){let r=new n(
{...t,key:e.recovery(),mayLackGroups:t.mayLackGroups||!t.home}),{homes:s,latest:o,notes:i}=await Gi(r.user,e,!1),[a]=s;if(t.home&&!a?.held)throw a?.error;let[c,l]=[o??$t.restore(e,null),s.flatMap(({hint:f})=>f??
[])];return new n({...r.options,key:c,formerHomes:l}).withGroups([],i)}deposit(e,t){if(!this.user.home)return Ky(this.user,t);let r=this.keyring.credential?t.map(({id:s})=>s):[];return af(this.user,[{
kind:"Handle",value:e},...t.map(Eo)],r)}async tellFormerHomes(){let[{formerHomes:e,homeHint:t,links:r},s]=[this.user,new Map],o=i=>t&&zi(this.user,r.to(i.server,[i]),[Dr(t)],[]).catch(a=>Qe(a,"NotRegi\
stered")||s.set(i.server,a));return await Promise.all(e.map(o)),s}replacement(e){return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let{keyring:r,formerHomes:s,
groups:o,notes:i,...a}=await Vy(this.user,e,t),c=new n({...this.options,key:r,formerHomes:s}).withGroups(o,i);c.client.replacing=a;for(let[l,f]of c.groups.entries())e[l]?.handOn(f);return c}announceKeys(e){
return Yy(this.user,e,this.replacing)}withGroups(e,t){let r=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Ao(this.user,e,t),handle:r}}async found(e,t,r="SinceJoin"){if(!tt(t,E.streamNameBytes))
throw new RangeError(`a name has at most ${E.streamNameBytes} bytes`);let s=`${e.server} ${r} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,r);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Hy(this.user,e,t)}async chartered(e,t){let{addresses:r}=e,{id:s,part:o}=await Py(this.user,
e,t),i=this.group(s,r?[{server:e.server,addresses:r}]:[]);return i.learn(o),i}async join(e,t){let r=Or(e),s=this.invited(r);return{group:s,session:await s.join(r,t)}}async diagnose(e){return Ny(this.user,
Or(e))}invited(e){return new rn(this.user,e.group,e.hints,e)}group(e,t=[]){return new rn(this.user,e,t)}async open(e,t){let r=await e.read(),s=r===null?await t():this.restore(r);return s.keepIn(e),r===
null&&await s.persist(),s}inbox(e){return new of(this.user,e)}restore(e){return rn.restore(this.user,e)}};var Vi=class{addresses({web:e}){return e&&j2(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:r}){let s={method:"POST",body:t,signal:r,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+E0,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function j2(n){if(!URL.canParse(n))return!1;let{protocol:e,hostname:t}=new URL(
n);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(n,e,...t){let r=document.createElement(n);return e&&(r.className=e),r.append(...t),r}function Ye(n,e,...t){let r=N("button",n,...t);return r.type="button",r.addEventListener("click",e),r}function Jy(){
let n=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",n,{capture:!0})}function ee(n){let e=document.getElementById(n);if(!e)throw new Error(`the page has no #${n}`);
return e}function de(n){return N("bdi","",yn(n))}function yn(n){return n.replace(/\p{Bidi_Control}/gu,"")}function cf(n){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(n)?.[0]}function Fr(n){
return n.required=!0,n.addEventListener("input",()=>n.setCustomValidity(cf(n.value)?"":"Type a name that can be seen.")),n}function wd(n){return cf(n)?.toUpperCase()??""}function lf(n,e){let t=N("span",
"avatar",wd(e));return t.style.setProperty("--hue",String(Number.parseInt(n.slice(0,4),16)%360)),t.dataset.key=n,t.ariaHidden="true",t}function ff(n,e){let t=n.querySelector(".unread")??n.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function Ms(...n){let e=Object.assign(Ye("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...n),e);return t}
function cr(n){let e=N("code","",n.slice(0,8));return e.title=n,e}function ut(n,e){return`${n.toLocaleString("en")} ${e}${Number(n)===1?"":"s"}`}function uf(){let{port1:n,port2:e}=new MessageChannel;return new Promise(
t=>{n.onmessage=t,e.postMessage(null)}).finally(()=>n.close())}var Zy={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},hf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Zy))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...r){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",Zy[e],N("span","unseen",`: ${t}. `)),N("small","",...r))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),r=N("span","who",...t?[de(t)," "]:[],cr(e));return r.dataset.server=e,r}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${ut(e.records.length,"signed record")} from that id`);let r=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...r)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${ut(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var K2=2e3;function Xi(n){return(n instanceof ne?n.errors.map(({cause:t})=>t):[n]).find(t=>t instanceof _e)}async function Tt(n,e=t=>{}){for(;;){let t=new Promise(r=>setTimeout(r,K2*(1+Math.random())));
try{return await n()}catch(r){if(!(r instanceof ne||r instanceof Kt)||Xi(r))throw r;e(r),await t}}}var bd=(n,e)=>e.some(t=>n instanceof t),Qy,ex;function $2(){return Qy||(Qy=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function W2(){return ex||(ex=["advance","continue","continueP\
rimaryKey"].map(n=>IDBCursor.prototype[n]))}var vd=new WeakMap,yd=new WeakMap,df=new WeakMap;function G2(n){let e=new Promise((t,r)=>{let s=()=>{n.removeEventListener("success",o),n.removeEventListener(
"error",i)},o=()=>{t(Rs(n.result)),s()},i=()=>{r(n.error),s()};n.addEventListener("success",o),n.addEventListener("error",i)});return df.set(e,n),e}function z2(n){if(vd.has(n))return;let e=new Promise(
(t,r)=>{let s=()=>{n.removeEventListener("complete",o),n.removeEventListener("error",i),n.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{r(n.error||new DOMException("AbortError","AbortError")),
s()};n.addEventListener("complete",o),n.addEventListener("error",i),n.addEventListener("abort",i)});vd.set(n,e)}var kd={get(n,e,t){if(n instanceof IDBTransaction){if(e==="done")return vd.get(n);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return Rs(n[e])},set(n,e,t){return n[e]=t,!0},has(n,e){return n instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in n}};function sx(n){kd=n(kd)}function V2(n){return W2().includes(n)?function(...e){return n.apply(Sd(this),e),Rs(this.request)}:function(...e){return Rs(n.apply(Sd(this),e))}}function X2(n){return typeof n==
"function"?V2(n):(n instanceof IDBTransaction&&z2(n),bd(n,$2())?new Proxy(n,kd):n)}function Rs(n){if(n instanceof IDBRequest)return G2(n);if(yd.has(n))return yd.get(n);let e=X2(n);return Object.is(e,n)||
(yd.set(n,e),df.set(e,n)),e}var Sd=n=>df.get(n);function ox(n,e,{blocked:t,upgrade:r,blocking:s,terminated:o}={}){let i=indexedDB.open(n,e),a=Rs(i);return r&&i.addEventListener("upgradeneeded",c=>{r(Rs(
i.result),c.oldVersion,c.newVersion,Rs(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var Y2=["get","getKey","getAll","getAllKeys","count"],J2=["put","add","delete","clear"],xd={};function tx(n,e){if(!(n instanceof IDBDatabase&&!(e in n)&&typeof e=="string"))return;if(xd[e])return xd[e];
let t=e.replace(/FromIndex$/,""),r=e!==t,s=J2.includes(t);if(!(t in(r?IDBIndex:IDBObjectStore).prototype)||!(s||Y2.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return r&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return xd[e]=o}sx(n=>({...n,get:(e,t,r)=>tx(e,t)||n.get(e,t,r),has:(e,t)=>!!tx(e,t)||n.has(e,t)}));
var Z2=["advance","continue","continuePrimaryKey"],nx={},Ed=new WeakMap,ix=new WeakMap,Q2={get(n,e){if(!Z2.includes(e))return n[e];let t=nx[e];return t||(t=nx[e]=function(...r){Ed.set(this,ix.get(this)[e](
...r))}),t}};async function*eS(...n){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...n)),!e)return;e=e;let t=new Proxy(e,Q2);for(ix.set(t,e),df.set(t,Sd(e));e;)yield t,e=await(Ed.get(t)||
e.continue()),Ed.delete(t)}function rx(n,e){return e===Symbol.asyncIterator&&bd(n,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&bd(n,[IDBIndex,IDBObjectStore])}sx(n=>({...n,get(e,t,r){return rx(
e,t)?eS:n.get(e,t,r)},has(e,t){return rx(e,t)||n.has(e,t)}}));var Ts=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async r=>{let{store:s,done:o}=r.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,r=await t?.catch(()=>null);try{if(r)return await e(r)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=ox(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var qr="guildhall.keys",tS=new Ts(qr,"keys");function Ad(){let[n,e]=[localStorage.getItem(qr),localStorage.getItem("guildhall.key")];return n?JSON.parse(n):e?{keyring:e}:null}var ax;async function cx(){
await Od(n=>n??Ad()??Md($t.generate()))}function xn(){return Ad()??ax}async function Od(n){let e=await tS.update(qr,t=>JSON.stringify(n(t?JSON.parse(t):null)));ax=JSON.parse(e),localStorage.setItem(qr,
e)}function Yi(n){return Od(()=>n)}function pf(n){return Od(e=>({...e??xn(),...n}))}function Md(n){return{keyring:n.export(),unsaved:n.phrase?.words()}}function Rd(n){let e=Ad();return e!==null&&$t.import(
e.keyring).public===n}var mf="guildhall.group.",lx="guildhall.open.",nS=2e3,rS=new Intl.Collator(void 0,{numeric:!0});function ux(){navigator.storage?.persist()}function Mo(){return localStorage.getItem("guildhall.name")??
""}function Ji(n){localStorage.setItem("guildhall.name",n)}function Kr(){return Object.keys(localStorage).filter(t=>t.startsWith(mf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,r)=>rS.
compare(t.name,r.name))}var fx=new Ts("guildhall","groups"),hx=new Ts("guildhall.memberships","memberships");async function dx(){for(let n of await hx.readAll()){let{user:e,id:t,name:r}=JSON.parse(n);
!jr(t)&&Rd(e)&&localStorage.setItem(mf+t,JSON.stringify({id:t,name:r}))}}function sS(n){return{read:()=>fx.read(n),update:async e=>{await fx.update(n,e)}}}var jn=class n{constructor(e,t,r,s){this.group=
e;this.user=t;this.store=r;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(lx+e.id)??s?.open??e.id,this.lastTenure=e.chain?.current.record;let o=()=>this.state==="owed"&&this.
save();addEventListener("pagehide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;lastTenure;state="ready";isKept=!1;static async open(e,t,r=null){let[s,o]=[jr(t),sS(
t)],i=await o.read(),a=i??s?.saved,c=a?e.restore(a):r?e.invited(r):e.group(t);return i===null&&c.markDeliveredRead(),new n(c,e.keyring.public,o,s)}keep(){return this.isKept||this.group.keepIn(this.store),
this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(lx+this.group.id,e),this.list(jr(this.group.id)?.saved)}async save(){if(this.name===void 0)
return;let[{user:e,name:t},{id:r}]=[this,this.keep()],s=jr(r)?.name!==t;await Promise.all([this.group.persist(),s&&hx.update(r,()=>JSON.stringify({user:e,id:r,name:t}))]),this.list(void 0)}list(e){if(!Rd(
this.user))return;let{group:t,name:r="",open:s,end:o}=this,i={id:t.id,name:r,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(mf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="read\
y"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},nS)}};function jr(n){return JSON.parse(localStorage.getItem(
mf+n)??"null")}function sn(){return $t.import(xn().keyring)}function mx(){let n=({public:t,keys:r})=>`${t} ${r.number}`,e=n(sn());addEventListener("storage",({key:t})=>t===qr&&n(sn())!==e&&location.reload())}function xf(){
return xn().unsaved}function gf(n){return Promise.all(Kr().map(async({id:e})=>(await jn.open(n,e)).group))}function oS({home:n,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(n)throw n}var iS=3e3,yf=class{constructor(e){this.home=e;this.options={home:e,transport:new Vi}}home;options;isReplacing=!1;client(e=""){
let t=!!xn().listed;return new Oo({...this.options,key:sn(),name:e,protectsOwnership:!xf(),mayLackGroups:t,isFirstHome:!t})}async register(e,t){await e.register(wf(e),t).catch(r=>{if(!(r instanceof Ue&&
r.problem.kind==="HandleTaken"))throw r})}async registerUnlessSilent(e){let t=new Promise(r=>setTimeout(r,iS));await Promise.race([Tt(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&(await e.
deposit(wf(e),[t,...await gf(e)]),xn().listed||await pf({listed:!0}))}async addPhrase(){let e=xn();await Yi(Md(sn().withRecovery()));let t=this.client();await t.deposit(wf(t),[]).catch(async r=>{throw r instanceof
We&&await Yi(e),r}),oS(await t.announceKeys(await gf(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(_n.parse(e)),await this.register(t),await t.deposit(wf(t),await gf(t)),await pf({
unsaved:void 0,listed:!0})}async replaceKey(e,t,r){let s=this.client().withKeys(sn().unlocked(_n.parse(e))),o=await gf(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await Yi({
keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:jr(d)?.name||d.slice(0,8)})),f=l.
filter(({id:d})=>r.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await pf({gone:f,unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),h&&await px(i,a.slice(o.length))}async restore(e){
let[{client:t,groups:r},s]=[await Oo.recover(_n.parse(e),this.options),sn()],o=s.public===t.keyring.public;if(!o&&Kr().length>0)throw new Error("this browser holds another member, who would be lost; u\
se another browser profile");let i=(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export();await Yi({keyring:i,listed:!0,unfinished:i===xn().keyring?xn().unfinished:void 0}),await px(t,r)}};async function px(n,e){
let t=async r=>{let s=await r.snapshot().catch(()=>null),o=await jn.open(n,r.id);o.group.merge(r.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??r.id.slice(0,8),await o.save()};await Promise.
all(e.map(t))}function wf({keyring:n}){return`web-${n.public.slice(0,16)}`}var gx="No server could answer for this group. Try again in a moment.",aS={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function Td(n,e){return n instanceof ne&&n.errors.some(({cause:t})=>t instanceof Ue&&t.problem.kind===e)}function lr(n){let e=n instanceof K&&aS[n.refusal];if(e)return e;if(n instanceof Ue&&
n.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(n instanceof _t)return`No receipt came, so that may or may not be saved. ${lr(n.cause)}`;
if(n instanceof jt)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>Td(n,o);if(t("Full"))return"Your home says that the group's server is \
full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(n instanceof Ue&&n.problem.kind==="BadToken")return"That tok\
en is not valid. It may have expired, or be used up.";if(Cd(n))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${sn().public}`;let r=Xi(n);if(r)return`\
A server's answer failed the check \u201C${r.failure}\u201D, and was thrown away.`;if(n instanceof ne)return gx;let s=yn(n instanceof Error?n.message:String(n));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function wx(n){let e=lr(n instanceof _t?n.cause:n);return`${e===gx?"No receipt has come yet.":e} The page keeps trying.`}function Cd(n){return n instanceof Ue&&n.problem.kind==="NotAllowed"}
function Ke(n,...e){let t=n instanceof je&&n.evidence,r=t?Ye("link",()=>cS(t),"Save the evidence"):"";ee("problem").replaceChildren(Ms(lr(n),r&&" ",r,...e))}async function bf(n,e){n.inert=!0;try{await e()}catch(t){
n.inert=!1,Ke(t)}}function fr(){ee("problem").replaceChildren()}function cS(n){let e=URL.createObjectURL(new Blob([new Uint8Array(n)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var ur=ee("dialog");function Pt(n,e,t,r){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,ur.ariaLabel]=["alert","submit",n];let a=Ye("link",()=>ur.close(),"Not now"),c=N("form","",N("h1","",
n),...e,o,N("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await r(),s=!0,c.isConnected&&ur.close()}catch(f){o.append(lr(f))}i.
disabled=!1}),ur.replaceChildren(c),ur.onclose=()=>ur.open||c.remove(),ur.open||ur.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>ur.addEventListener("close",()=>l(s),{once:!0}))}
function zt(n,e){return N("label","",n,e)}var vf=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let r=e&&!e.settings.rules.closed,s=r&&(e.role!=="Member"||!e.settings.rules.no_circles);Cs("new-circle",s&&(()=>this.createCircle()));
let o=r&&e.role!=="Member";Cs("new-channel",o&&(()=>this.createChannel(e)));let i=t?.channel;if(Cs("change-channel",o&&i&&(()=>this.changeChannel(t.id,i))),t&&se(t.id)){Cs("make-invite",o&&(()=>this.invite(
e,e))),Cs("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}Cs("make-invite",r&&t&&t.role!=="Member"&&(()=>this.invite(
e,t)));let a=t?.id===this.group.id;Cs("leave",t&&!(a&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${a?"group":"circle"}`}createChannel({settings:e}){let[t,r]=[Fr(N("inp\
ut","")),yx(e.full_since!==null)],s=["Every member can read a channel.",zt("Name",t),zt("Newcomers can read what came before them",r)];Pt("New channel",s,"Create",async()=>this.enter(await Fu(this.group,
t.value.trim(),r.checked?"Full":"SinceJoin")))}changeChannel(e,t){let r=Object.assign(Fr(N("input","")),{value:t.name}),s=yx(t.is_archived),o=[zt("Name",r),zt("Archived: it can be read, and nobody pos\
ts",s)];Pt("Change this channel",o,"Save",async()=>{r.value.trim()!==t.name&&await qu(this.group,e,r.value.trim()),s.checked!==t.is_archived&&await ju(this.group,e,s.checked)})}createCircle(){let e=Fr(
N("input",""));Pt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",zt("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(e.value.trim())))}invite(e,t){
let r=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the link can join `,de(t.settings.name)," for 7 days.");Pt("Invite \
people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(r)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,readOnly:!0,rows:5});Pt("Invite people",[o,zt("Link",a)],
"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let r=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",de(t.name),`${r}. Your messages\
 stay.`];Pt("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function yx(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}function Cs(n,e){Object.assign(ee(n),{hidden:!e,
onclick:e||null})}var Ro=class{root;choose;name=de("");constructor(e,t){this.choose=Ye(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,r){this.name.textContent!==yn(e)&&(this.name.textContent=yn(e)),ff(this.choose,
t),this.choose.ariaCurrent=String(r)}};var xx="0".repeat(64),kf=class{constructor(e,t,r){this.group=e;this.choose=t;this.onChange=r}group;choose;onChange;rows=new Map;buttons=new Map;listed=xx;wanted=xx;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new Ro("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Tt(()=>ei(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof K||Ke(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),r=ee("channels");(t.length!==r.children.length||t.some((s,o)=>s!==r.children[o]))&&r.replaceChildren(...t)}};var Sf=class{constructor(e,t,r){this.user=e;this.stream=t;this.send=r;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){fr();try{if(new TextEncoder().encode(this.box.value).length>E.bodyBytes)throw new RangeError(`a message has at most ${ut(E.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){Ke(e)}}};var lS={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},fS="This group cannot be reached. It will catch up by itself.",uS="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[hS,dS]=[5,2e3],Ef=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${lr(e.cause)}`,this.isOut||=e.cause instanceof ne||e.cause instanceof
Kt,this.isBroken||=["Rollback","Fork"].includes(Xi(e.cause)?.failure??""),Td(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>hS?setTimeout(t,dS):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ne||Ke(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${uS}.`:this.
isOut?fS:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&lS[this.awaited],r=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",r?"running":"passed",r??"Each commit links to the last")}};var bx=5,pS={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban"};function mS(n){return n.kind==="Creat\
e"?N("span","","the circle ",de(n.name)):n.kind!=="Message"?pS[n.kind]??"a change":/^text\//i.test(n.content_type)?de(new TextDecoder().decode(n.body).slice(0,80)):"a message"}function Ld(n){return[...n.
slice(0,bx).flatMap((t,r)=>[r>0?", ":"",mS(t)]),n.length>bx?", and more. ":". "]}var To=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(N("div","offer"),{id:"lost",hidden:!0});get hasJoin(){
return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().filter(({addressed:a})=>a.entry.content.kind!=="Message");this.root.
hidden=e.length===0;let t=Ld(e.map(({addressed:a})=>a.entry.content)),r=Ye("link",()=>bf(r,()=>this.each(e,a=>this.repeat(a))),"Send again"),s=Ye("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dism\
iss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"may have"} lost ${ut(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(N("p","",...i,r," ",s))}async repeat(e){await this.group.
repeat(e).catch(t=>{let r=t instanceof _t?t.cause instanceof K:t instanceof K&&t.refusal==="NoAccess";if(r&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),Ke("it is too late to\
 bring that circle back. Make a new one");if(!(r||t instanceof K||t instanceof dn))throw t;Ke(t)})}async each(e,t){let r=this.hasJoin;try{for(let s of e)await t(s)}finally{this.draw(),await this.keep(),
r&&!this.hasJoin&&location.reload()}}};var Af=class{lines=new Map;show(e,...t){this.drop(e);let r=Ms(...t);this.lines.set(e,r),ee("notice").prepend(r)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function Of(n){return n?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Mf(n){return`The group has gone on from a copy. What was saved after ${new Date(n*1e3).toLocaleString()} may be lost.`}function vx({current:{copied:n,
server:e},tenures:t},r){let[s,o]=[r.server(e),t.at(-2)?.server===e];return n!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var gS=20,Rf=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,r=await Tt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!r||e!==this.asked||(this.mayHaveAny=r.length>0,JSON.stringify(r)===this.drawn))return;this.drawn=JSON.stringify(r);let s=r.sort((a,c)=>c.expires-
a.expires).slice(0,gS),o=r.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${ut(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:r}){let s=async a=>{await bf(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ye("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(r)," offers you a place in ",de(t)),...o);return i}};var Tf=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:r}){let s=`retract ${e} ${t} `;if(!r||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:b.salt(r.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:r})=>r.author));for(let{id:r,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(r);this.draw()}added(e){e.catch(Ke),this.start(),ee("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(r=>this.isListed(r)?[[r.id,r]]:[]));for(let[r,{shown:s,content:o}]of this.rows){if(e.has(r))continue;s.remove(),this.rows.delete(r);let i=o?.
kind==="Message"&&this.outbox.get(r);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let r of e.values())this.drawRow(r);let t=r=>[...e.values()].some(s=>s.status===r&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:r,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.seen.has(t)&&!e.isNeedless:(this.seen.
delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(r)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let r=this.screen.stream(e)?.timeline.member.floor;return r!==void 0&&
(t??r)>=r}drawRow(e){let t=this.rows.get(e.id)??this.addRow(e),[r,s,o]=this.describe(e);if(t.status===r+o)return;let i=(l,f)=>Ye("link",()=>f().catch(Ke),l),a=r==="held"||r==="failed"&&e.content,c=N("\
small","",s,de(t.streamName),o);a&&c.append(i("Send again",()=>this.outbox.retry(e.id))),r!=="waiting"&&r!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.
className]=[r+o,r],t.shown.lastElementChild?.replaceWith(c)}addRow({id:e,stream:t,content:r}){let s=this.screen.stream(t),o=r?.kind==="Retract"?["Retract: ",de(s?.timeline.textAt(r.position)?.slice(0,
80)??`#${r.position}`)]:[de(r?.kind==="Message"?new TextDecoder().decode(r.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:r,streamName:s?.name??"a circle that you are no\
 longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e){let[{status:t,failure:r},{problem:s}]=[e,this.outbox];return r?["failed","To ",`: ${wS(r,e.content!==null)}`]:t===
"Waiting"?s?["held","To ",`: ${wx(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function wS(n,e){return n===
"Unknown"?"It may have been saved before you were removed.":n==="OverQuota"?"It is longer than you may write in this group for now.":n==="Lost"&&e?"The server has lost this. Send it again, unless it w\
as retracted or removed since.":n==="Lost"?"The server has lost a message of yours, which this browser no longer has.":lr(n==="NotMember"?new dn:new K(n))}var yS=500,Cf=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",de(this.nameOf(e))," ",cr(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return lf(e,this.
nameOf(e))}keyTag(e,t,r){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:r}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:r,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(r)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:r})=>t.class==="Purge"&&r)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:r}){let s=this.keyNumbers.
get(e)??r.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,r.number)),r.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await uf();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Tt(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let r=e.filter(o=>!t.has(o)),s=r.length>0?await Tt(()=>this.recentNames()):null;for(let o of r)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof K||Ke(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:yS});for(let{
author:r,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(r,s.profile.name):s.kind==="SetProfile"?e.set(r,s.value.name):s.kind==="SetName"&&e.set(r,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",r=e.querySelector("bdi"),s=r?this.nameOf(t):wd(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(r??e).textContent!==s&&((r??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return cf(t)?yn(t):
"someone"}};var xS=1e3,kx=40,Sx={Owner:0,Moderator:1,Member:2},Lf=class{constructor(e,t,r,s){this.group=e;this.stream=t;this.people=r;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Tt(()=>this.list()),this.listed=t;for(let[r]of this.shown())
this.people.want(r);this.onChange()}}catch(t){t instanceof K||Ke(t)}this.isListing=!1}}follow(e){e.members<=kx&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),r=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...r,N("li",
"more",`and ${ut(s,"other")}`)]:r}shown(){return[...this.roles].sort(([,e],[,t])=>Sx[e]-Sx[t]).slice(0,kx)}async list(){let e=new Map;for await(let[t,r]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,r),e.set(t,r.role).size>=xS)break;return e}};var bS=300,vS=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),kS=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),SS=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Id({
header:n}){return SS.format(n.time*1e3)}function Zi(n,{position:e,id:t,header:r},...s){let o=r.time*1e3,i=N("span","stamp",vS.format(o),N("span","",` \xB7 #${e}`));return i.title=`${kS.format(o)}
Commit ${t}
Tenure ${r.tenure}`,N("li",n,...s,i)}function _d(n,e){let t=` A message was here, and commit #${e} provably removed it.`;return Zi("withheld",n,N("p","",N("strong","","Withheld."),t))}function Bd(n,e){
if(!n.entry)return _d(n,n.purge);let{author:t,content:r}=n.entry,{people:s,checks:o}=e;if(r.kind==="Seal"){if(e.serverOf(n.header.tenure)===r.server)return Zi("event",n,N("p","",o.server(r.server)," t\
ook a new key for this group"));let f=[` Tenure ${n.header.tenure} sealed this stream. It goes on under `,o.server(r.server)];return Zi("seal",n,N("p","",N("strong","","Handoff."),...f))}if(r.kind!=="\
Message")return Zi("event",n,N("p","",...ES(r,s.label(t),e)));let i=/^text\//i.test(r.content_type)?N("p","text",yn(new TextDecoder().decode(r.body))):N("p","opaque",`${ut(r.body.length,"byte")} of `,
de(r.content_type));i.dir="auto";let{signer:a}=n.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=Zi("message",n,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let f=Ye("link retract",()=>e.retract(n),"Retract");l.append(f),l.tabIndex=-1}return l}function Ax(n,{entry:e,header:t}){let r=JSON.stringify(n.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return n.
entry?.author===e?.author&&r&&t.time-n.header.time<bS}function ES(n,e,{people:t,checks:r}){switch(n.kind){case"Create":return[e," created ",de(n.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(n.user)];case"Offer":return[e," offered a place to ",t.label(n.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(n.user),n.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return n.value.kind==="Archive"?[e,n.value.is_archived?" archived a channel":" reopened a chann\
el"]:[e,n.value.kind==="Create"?" created the channel ":" renamed a channel to ",de(n.value.name)];case"BeginChannel":return["This channel began"];case"Upgrade":return["The server moved this stream to\
 a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(n.user)];case"Ban":return[e," bann\
ed ",t.label(n.user)];case"Unban":return[e," lifted the ban on ",t.label(n.user)];case"SetRole":return[e," made ",t.label(n.user),` a ${n.role.toLowerCase()}`];case"SetName":return[e," changed their n\
ame"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...OS(n.value)];case"Invite":return[e," made an invite"];case"Revoke":return[
e," revoked an invite"];case"PauseInvite":return[e,n.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${n.per_minute??"any number"} a minute`];case"R\
etract":return[e,` retracted #${n.position}`];case"Purge":return[e,` purged ${Ex(n.ranges)}`];case"Missing":return[`The copy lacked the texts of ${Ex(n.ranges)}`];case"PassOwnership":return[t.label(n.
user)," is now the owner"];case"Removal":return[t.label(n.user)," is no longer in the group"];case"Expire":return[`Messages before #${n.before} expired`];case"Home":return["The addresses of the home ",
r.server(n.home)," were noted"];case"Loss":return[`The server went on from a copy. Anything from #${n.first_lost} until here is lost.`];case"Standby":return n.value?[r.server(n.value.server)," is now \
the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",r.server(n.server)," was given up. That server may have read a copy."]}}function Ex(n){
return n.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function AS({kind:n,value:e}){let t=e?"only moderators":"every member";switch(n){case"ReadOnly":return` let ${t} post`;case"\
SlowS":return e?` made members wait ${ut(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"}\
 set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group again"}}function OS(n){switch(n.kind){case"\
Name":return[" renamed this to ",de(n.value)];case"Topic":return[" set the topic: ",de(n.value)];case"History":return[n.value==="Full"?" opened history from here on to newcomers":" closed history to n\
ewcomers"];case"RetentionS":return[n.value===null?" turned expiry off":` made messages expire after ${ut(n.value,"second")}`];case"KeysOpen":return[` let ${n.value?"every member":"only moderators"} se\
t application keys`];case"Rule":return[AS(n.value)];case"Key":return[n.value?" set the key ":" removed the key ",de(n.name)]}}var Ox=1e3,Nd=50,MS=80;function Mx({entry:n}){let e=n?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&n?.annex.covers.some(t=>t?.kind==="Salt")===!0}function RS({entry:n},e){let t=n?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:r,end:s})=>r<=e&&e<s)}var If=class{constructor(e,t,r,s,o){this.member=e;this.context=t;this.readBefore=r;this.readAt=
s;this.onRead=o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<MS}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:r,shown:s})=>r.position===e&&s.className==="message");return(t&&zl(t.commit)?.text)??null}jumpTo(e){let[t,
r]=[e[0],e.at(-1)];if(!(!t||!r||e.length<Nd||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,r.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<Ox;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let r=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>r(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let r=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(r);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=r.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-Ox)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let r=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)r(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>r(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!r(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:Bd(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:r,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Id(r)],c=!i||Id(i.commit)!==a;s.querySelector(".day")?.remove();let l=r.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(N("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&Ax(i.commit,r))})}withhold(e){if(e.
length!==0)for(let[t,r]of this.rows.entries()){let s=Mx(r.commit)&&e.find(a=>RS(a,r.commit.position));s&&this.reread(r,s.position).catch(Ke);let o=r.shown.className==="message"&&e.find(a=>Al(a,r.commit));
if(!o)continue;let i=_d(r.commit,o.position);r.shown.replaceWith(i),[r.shown,r.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let r=await Tt(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||r?.id!==e.commit.id||Mx(r))return;let o=Bd(r,this.context);e.shown.replaceWith(o),this.rows[s]={commit:r,shown:o,purge:r.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let r=await this.readBefore(e).catch(i=>Ke(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(r??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,r=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===r)return;if(this.top.dataset.state=
r,t>e){let i=Ye("older",()=>this.loadOlder(t),`Load older (${ut(fe(t)-fe(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=fe(e),o=s===
0n?"This is the start of the stream.":`The ${ut(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var Rx=20,Co=class n{constructor(e,t,r,s){this.client=e;this.homeUrl=t;this.list=r;this.shown=s;n.current?.closed.abort(),n.current?.inbox?.close(),n.current=this,r.replaceChildren();for(let o of Kr())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;addLink({id:e,name:t},...r){let s=N("a","",N("span","unsee\
n","Return to "),de(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...r))}async lookBack(e){let t=await jn.open(this.client,e.id);if((await t.group.snapshot()).streams.
length===0)return;await t.setEnd(null);let r=t.group.lost().length>0;this.addLink(e,` You are a member again.${r?" The server has lost commits of yours.":""}`)}async start(){let e=Kr().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,Rx))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>jn.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
Rx:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),o.aborted||this.restart()}markRead(e){
this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:r,nextHopProtocol:s})=>r.startsWith(this.homeUrl)&&s==="http/1.1");return this.homeUrl.
startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.client.inbox(this.groups);let[e,t]=[new Map,
new Map];for await(let{group:r,stream:s,count:o}of this.inbox??[]){let i=(t.get(r)??0)-(e.get(s)??0)+(o??0);t.set(r,i),e.set(s,o??0);let a=this.links.get(r);a?ff(a,i):this.shown?.setUnread(s,o??0)}}};var TS=100,_f=class{constructor(e,t,r,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new Cf(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new vf(o,c=>this.select(c)),this.channels=new kf(o,c=>this.select(c),()=>{for(let c of this.streams.keys())this.draw(c);this.drawActions()}),this.selected=o.id,this.context={me:i,
checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.composer=new Sf(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new Ef(s,()=>r.register(t)),this.
pending=new Tf(o.outbox,{stream:c=>{let l=this.streams.get(c);return l&&{name:this.nameOf(l),timeline:l.timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(
c)};this.unread=new Co(t,r.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Af;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let r=new Rf(this.group,this.people),s=new To(this.group,()=>this.kept.save());ee("notice").after(r.root,s.root),this.liveness.watch(e),await this.
unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let o of e)
this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),r.handle(o),o.kind==="Lost"&&s.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.
name,this.kept.saveSoon(),await uf()}finally{this.liveness.end()}if(this.composer.close(),r.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.show(this.group.id,"You are no longer a\
 member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been banned from this group.":"You are no l\
onger a member of this group.")}handle(e){let{checks:t,group:r}=this;switch(e.kind){case"Snapshot":r.chain&&t.showChain(r.chain,r),t.showSnapshot(e.snapshot);for(let s of e.snapshot.streams)this.open(
s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it.");break;case"Commits":this.
add(e),this.draw(e.stream),se(this.selected)&&e.stream===r.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),this.pending.start();break;case"N\
ewest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,r);let s=vx(e.chain,t);s.length>0&&this.notices.show(
"handoff",...s);break}case"Lost":{let[s,{lastTenure:o}]=[Of(r.chain),this.kept],i=o&&r.chain?.continues(o);s!==null&&!i&&this.notices.show("handoff",Mf(s));break}}}open({state:e,member:t,numbering:r}){
let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(r)??null;if(s===this.group.id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.
channels.follow(e)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.keepOnly(r,i),this.streams.set(s,{...o,numbering:r});return}o?.timeline.root.remove(),this.notices.drop(
s),s===this.selected&&fr();let a=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:h,count:TS});return this.noteVerified(d),d.filter((p,m)=>m===0||!p.isSkippable)},c=async h=>(await this.
group.read(s,{kind:"From",start:h,count:1})).page[0],l=new If(t,this.context,a,c,h=>this.markRead(h));l.root.hidden=s!==this.selected,ee("timelines").append(l.root);let f=new Lf(this.group,s,this.people,
()=>this.drawMembers()),u=o?.button??this.addButton(s);this.streams.set(s,{timeline:l,roster:f,button:u,numbering:r,state:e}),s===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(se(
e))return this.channels.buttonOf(e);let t=new Ro(e===this.group.id?"wide":"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.
name??e.settings.name}membersOf(e){return this.streams.get(se(e)?this.group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.
root.remove(),this.streams.delete(e),se(e)?this.channels.draw():(t.button.root.remove(),this.notices.show(e,"You are no longer in ",de(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let r=e.
state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),r&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.
follow(t),(t.head.stream===this.group.id||e===this.membersOf(this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:r,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].
sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.
kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,r),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.
startsWith("\u25CF")){let t=this.streams.get(this.selected);t&&(document.title=`${e?"\u25CF ":""}${yn(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.
group.markers.find(({stream:r})=>this.selected.startsWith(r))?.next??0n;se(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.
hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${ut(this.verifiedCommits,"\
commit")} and their authors`)}select(e){this.selected=e,this.kept.setOpen(e),se(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&fr(),this.composer.show(e);for(let[t,{timeline:r}]of this.
streams)r.root.hidden=t!==e;this.showUnread(),this.loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(
...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let r=this.streams.get(t);return r&&{id:t,settings:r.state.settings,role:this.membersOf(t)?.roster.
roleOf(this.context.me)??r.timeline.member.role,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:r}=t,o=e===
this.selected&&this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),r.settings],
c=this.channels.rows.get(e)?.is_archived?"Archived channel":"Channel",l=e===this.group.id?"Group":se(e)?c:"Circle";this.drawTitle(),ee("title").replaceChildren(de(i)),ee("topic").replaceChildren(...a?
[de(a)]:[]),ee("subtitle").replaceChildren(`${l} of ${ut((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",de(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new K("NoAccess");this.liveness.
checkHistory(),this.pending.send(e,t)}};function Tx(n){return Object.assign(N("input",""),{type:"checkbox",checked:n})}var Bf=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("s\
torage",({key:t})=>t===qr&&this.remind()),this.remind()}account;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=xn();ee("reminder").replaceChildren(...e?[this.warning(
e)]:this.reminder())}warning({groups:e,isInDoubt:t}){let r=e.flatMap(({name:o})=>["Your earlier key may still work in ",de(o),". "]);return Ms(...r,t?"Your home could not show that it lists all your g\
roups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Ye("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[sn().certificate!==null,xf()!==
void 0],r=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Ye("link",()=>this.open(),e?"Save your \
recovery phrase":"Add a recovery phrase");return e&&!t?[]:[Ms(r," ",s)]}open(){let e=xf();e?this.showWords(e):sn().certificate?this.replace():this.add()}add(){Pt("Add a recovery phrase",["Twelve words\
 will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=N(
"ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let r=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Pt("Your recovery phrase",[r,t],"I have written \
them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ye("link",()=>this.open(),"Show the words again")];this.show("Check your copy",t,"\
Check",async r=>{await this.account.confirmSaved(r)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ye("link",()=>this.
restore(),"Replaced it on another device? Restore this one"),[{unfinished:r,gone:s=[]},o]=[xn(),Tx(!1)],i=r?.isInDoubt?[zt("This page lists all my groups",o)]:[],a=[...r?.groups??[],...s].map(f=>({...f,
box:Tx(s.includes(f))})),c=a.map(({name:f,box:u})=>N("label","",N("span","",de(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your key",[e,t,...i,
...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase brings back your \
key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,r,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"\
off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);Pt(e,[...t,zt("Recovery phrase",i)],r,()=>s(i.value).finally(()=>this.remind()))}};function Hd(n,e,t){let[r,s]=[sn().public,Mo()||"You"],o=N("strong","",de(s));o.dataset.key=r;let i=N("small","",cr(r)," on ",de(n.name));ee("me").replaceChildren(lf(r,s),N("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=Fr(Object.assign(N("input",""),{value:o.textContent})),c=[zt("Your name in this group",a),Ye("link",()=>e.open(),"Your key")];Pt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),Ji(a.value.trim()),o.replaceChildren(de(a.value.trim()))})}}var Cx={mode:"Messages",screen:Nd,newestFirst:!0},Kn=new hf;async function CS(){let n=await fetch("v1/server").catch(()=>null);if(n?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=n?.ok&&await n.json().catch(()=>null);if(!e)throw new ne([]);return{...e,web:e.web??new URL(".",location.href).href}}async function Ix(n,e,t,r){let s=n.client(Mo()),
o=await jn.open(s,t,r),{group:i}=o;i.clearCursors(),Kn.set("invite","passed",cr(t),r?" from your invite":" from your last visit");let a=async()=>(Kn.set("chain","running","Asking your home"),await n.registerUnlessSilent(
s).catch(async l=>{if(!Cd(l)||!await IS(n,s))throw l}),Kn.set("snapshot","running",r?"Joining":"Resuming"),(r?i.join(r,Cx):i.resume(Cx)).finally(()=>i.chain&&Kn.showChain(i.chain,i)));try{let c=await Tt(
a,l=>Ke(l instanceof Kt?l:"this group cannot be reached. The page keeps trying",...LS(i)));fr(),ux(),o.name=c.snapshot.streams[0]?.state.settings.name,Mo()||Ji(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),n.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,Hd(n.home,e,i),await new _f(o,s,n,Kn).follow(c)}catch(c){if(n.isReplacing)return;if(c instanceof
je&&await o.save(),r||!(c instanceof K&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new K("Banned");let[l,f]=[new To(i,()=>o.save()),Of(i.chain)];throw l.hasJoin&&f?new Nf(l,f):(await o.
setEnd("out"),c)}}var Nf=class extends K{constructor(t,r){super("NoAccess");this.lost=t;this.copied=r}lost;copied;show(){this.lost.draw(),Ke("you are not a member here",` ${Mf(this.copied)}`),ee("grou\
ps").before(this.lost.root)}};function LS({outbox:n}){let e=n.items().flatMap(({status:t,content:r})=>t==="Waiting"&&r?[r]:[]);return e.length>0?[" Waiting to be sent: ",...Ld(e)]:[]}function IS(n,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),r=N("div","",de(n.home.name)," takes new users only with a token from its operator.");return Pt("\
You need a token",[r,zt("Registration token",t)],"Register",()=>n.register(e,t.value.trim()))}function _x(n){Kn.failRunning(),ee("hall").hidden||Kn.set("tail","failed","Stopped"),Ke(n)}function Lx(n,e,t){
let r=ee("invite"),s=Fr(ee("name")),o=ee("join-button");ee("welcome").hidden=!1,s.value=Mo();let i=Kr().filter(({end:l})=>!l);new Co(n.client(),n.home.web,ee("groups")).start(),i.length>0&&(ee("greeti\
ng").textContent="Welcome back"),ee("join").addEventListener("submit",async l=>{l.preventDefault(),fr(),o.disabled=!0;try{let f=Or(r.value);Ji(s.value.trim()),await Ix(n,e,f.group,f)}catch(f){ee("invi\
te-field").hidden=!1,_x(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===_S(r.value)),ee("name-field").hidden=s.disabled};if(r.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");Kn.set("invite","running");let c=Or(t);Kn.set("invite","passed",cr(c.group)," from your invi\
te"),r.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function _S(n){try{return Or(n).group}catch{
return null}}function BS(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(n,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function NS(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:r})=>Ke(r)),Jy(),await cx(),await dx(),mx();let n=new yf(await Tt(CS,()=>Ke(
"this site cannot be reached. The page keeps trying")));fr();let[e,t]=[new Bf(n),BS()];if(Hd(n.home,e),!jr(t))return Lx(n,e,t);try{await Ix(n,e,t,null)}catch(r){if(!(r instanceof K&&ee("hall").hidden))
throw r;Kn.set("snapshot","waiting","Refused"),r instanceof Nf?r.show():Ke(r),Lx(n,e,"")}}NS().catch(_x);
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
